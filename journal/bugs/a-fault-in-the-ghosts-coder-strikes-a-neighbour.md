# A fault of arithmetic in the ghosts' coder strikes a neighbour

**Open.** It has no test, since it needs one instruction to be spoilt, and `random_flips` chooses that by the moment.

**Found by.** A model that ran `random_flips tests/faults/flips/arithmetic.toml --width 96 --fault always --precision mixed --attribute`.

**How it showed.** Two of 40 faults lay in `ghost_coding.cpp`. One got through. With the other, only the neighbour raised an alarm: its divergence was 0.0149, where
round-off explains 0.0039. By the leader's rules, an alarm that does not repeat on another machine is a strike for the one that raised it, and two strikes drain it.

**Cause.** The wrong ghosts are sealed like right ones. No strip repeats their coding, and the known runs have one rank, so they code none.

**A likely fix.** Let the known answer code and decode one face. It would also help to check it on every rank before a divergence is blamed on one.
