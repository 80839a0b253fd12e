# An export to a URL made a local folder

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** `export --out s3://bucket/run` exited 0, with the results in a folder named `s3:`.

**Cause.** Any text was a path.

**Fix.** Every option that takes a path refuses one that begins as a URL does. One slash is enough, since Python's
`Path` drops the second. `./s3:/bucket` still names a folder.

**Test.** `test_a_url_is_refused_as_a_place_to_write`.
