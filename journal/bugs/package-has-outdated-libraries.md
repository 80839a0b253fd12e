# The package has outdated libraries

**Found by.** A model that compared the package's `licences/SOURCES` with `apt-cache policy`.

**How it showed.** Eleven libraries lacked fixes that Debian 12 had published. OpenSSL was 3.0.19, where Debian had 3.0.22. A cluster's own updates
cannot mend that, since the package loads its own copies.

**Cause.** The script copied what was installed, and `make` installs only what is missing. A machine's image brings these libraries with it.

**Fix.** `make package` downloads each update that apt knows of, and takes the file from that. It does not upgrade the machine, which would need root and change other programs.
Offline, it names each outdated library and takes the installed one.

**Test.** `test_package.py`, with a stand-in for `apt-get`.

**Cost.** The downloads. Libraries that are only headers are still those that were installed.
