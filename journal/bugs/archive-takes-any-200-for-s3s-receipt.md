# Any answer of 200 passed for S3's receipt

**Found by.** A model that tested the clients.

**How it showed.** With a web console as its endpoint, `archive` deleted all of a job's output and exited 0.

**Cause.** A write looked only at the status.

**Fix.** A receipt is 200 with an ETag and no body. After any other success, the object is read back and compared.

**What lost.** Requiring an ETag alone: web pages have them too. Comparing it with the MD5: encrypted buckets give another.

**Test.** `S3Answers.AWebPageIsNoReceipt`.

**Cost.** One more read for each object, behind a proxy that drops ETags.
