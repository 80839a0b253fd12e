# A lost reply failed a file that S3 had stored

**Found by.** A model that tried the program against what real sites do.

**How it showed.** A gateway answered the completion of an upload with 504. The repeat got NoSuchUpload, and `export` failed.

**Cause.** The completion was repeated as if that were harmless. It also got only 30 s of silence, and was repeated after a 409.

**Fix.** After NoSuchUpload, or a 409 on the completion, the upload begins again, up to three times. Finding an object of the
right size would save that, but it could be a damaged one that this upload was to replace. A completion may be silent for twenty times as long as
another request; no test waits for that.

**Test.** `S3Answers.AnUploadBeginsAgainAfterALostReplyOrAConflict`.

**Cost.** The file is sent twice.
