# `cluster renew` by root locked the service out

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** The manual's service, which runs as the user `millrace`, could not read the new key, and did not start.

**Cause.** The new files were root's, and only their owner may read them.

**Fix.** Root gives them the owner of the folder's other secrets. The manual says that copies must keep it.

**Test.** `test_certificates_that_root_renews_stay_the_services` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
