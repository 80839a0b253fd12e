# A plane had different numbers in different folders

**Found by.** A model that tested the clients and the numbers that they give, from outside.

**How it showed.** After `amend` had dropped the first of two planes, the other was `y_2.h5` in the archive and `y_1.h5`
in an export of the rest. After a second `run` had changed a plane, `inflow` wrote the abandoned one.

**Cause.** Numbers were given out as planes were first met in a folder.

**Fix.** The job remembers every plane that it has had, and files are numbered by that list, so a name means one plane
in every folder. `inflow` by default passes over a plane that ended early. The testing model also expected a changed plane to
take over `x_1.h5`. I did not follow that: it would rename an archive's only copy, and two folders of one job would
again differ in what `x_1.h5` holds. Changed probes have always gone to a new file, and the manual now says the same of
planes.

**Test.** `test_a_plane_keeps_its_number_in_every_folder` and `test_inflow_passes_over_a_plane_that_was_dropped` in
`tests/system/test_repeated_results.py`. The system tests fail on 78634f5.

**Cost.** An optional member of the leader's records. A job may have 1,000 different planes in its life. Planes that an
earlier build dropped are not known.
