# A long `testimony.json` left its tail behind a shorter one

**Found by.** A model that read the code, as a lead.

**How it showed.** With seven coordinators or long names, a note can pass 512 bytes. After a shorter one, the worker's next start found it damaged.

**Cause.** The note is written in place, and was padded only to its own last sector.

**Fix.** It is padded to the file's length. Truncating would take a second step, between which a crash leaves the same damage.

**Test.** `Witness.AShortNoteReplacesOneOfSeveralSectors`.

**Cost and limit.** None. A power cut can tear a note of two sectors, which then counts as lost.
