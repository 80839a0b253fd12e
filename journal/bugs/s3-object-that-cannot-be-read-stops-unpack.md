# `unpack` gave up at one object that S3 could not give

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** It failed on a file of rows whose spare was sound.

**Cause.** Only folders told an unreadable file from an absent place, and only for three error numbers.

**Fix.** Any error on one file counts so while the folder is there, or the bucket can be listed. `unpack` then turns to the spare,
or to the generation before. It no longer leaves output out for a read error, but fails and says how to do without it.

**Test.** `S3Answers.AListedKeyThatIsNotGivenIsUnreadable`, `FolderPlaceTest.AnyErrorOfOneFileMakesItUnreadableAndNotMissing`, and
`test_unpack_gives_nothing_up_on_a_guess` in `tests/system/test_kept_doubts.py`.

**Cost.** None.
