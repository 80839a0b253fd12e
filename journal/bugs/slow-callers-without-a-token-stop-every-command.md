# Slow callers without a token kept every connection

**Found by.** A model that tested the operator's tools.

**How it showed.** 2,000 connections that sent a byte every 4 s stayed for good, and no command got through.

**Cause.** Each read had a time-out, but no request had a deadline, and a full server refused the newest caller.

**Fix.** Heads, bodies and answers have deadlines. A full server closes the oldest connection without a token, or else the oldest
of whoever has most. Strangers keep an eighth, since every caller is one at first.

At first the handshake and the head had 10 s together. A starved client that opened 240 connections before it used any was cut off.

**Test.** `test_strangers_keep_nobody_out_and_cannot_stay`, `test_a_user_with_every_connection_gives_way_to_another`.

**Cost.** A body that lasts over a minute must come at about 16 KiB a second.
