# Damage to a header spoilt a whole copy

**Found by.** A model that tested saves and repair from outside.

**How it showed.** One bit in the padding of one copy's header, and one in a chunk of the other, destroyed a save on two
workers.

**Cause.** A reader gave up a file unless its header was exact.

**Fix.** The chunks vouch for themselves, so a reader reports the header and goes on. It still refuses a header that was
written for other contents, whose checksum differs in more than 8 bits, or by a newer format. A check treats the copy as
damaged, and has it written again.

**Test.** `NoFlippedBitOfAHeaderCostsTheChunks` and `ACopyWithOtherContentsOrANewerFormatIsNotRead` in
`tests/unit/saving/verdicts_test.cpp`.

**Cost.** A future format's version must differ from 1 in more than one bit, as 2 does.
