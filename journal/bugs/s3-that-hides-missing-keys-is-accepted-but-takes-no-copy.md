# Keys that may list only their prefix made no copy

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** `cluster keep` succeeded, and every copy failed with AccessDenied.

**Cause.** S3 answers 403 for a missing key unless the caller may list the bucket, and a worker reads each file before writing it.

**Fix.** After a failed read, that one name is listed. A denied key that is not listed is missing.

**Test.** `S3Answers.ADeniedKeyIsMissingIfTheListingLacksIt`.

**Cost.** One more request for each failed read.
