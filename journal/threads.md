# Threads on a machine that is not idle

The first thread pool woke every thread for each loop, and waited until each had checked in. That
showed while choosing `run`'s default thread count on a busy machine: every added thread made a step
slower. A thread that had no task left to take still had to be given a core before the loop could
end, and a step has dozens of loops.

Now a loop has a gate. The caller closes it once every task is taken, and waits only for the threads
that are inside. A late thread finds it closed and goes back to sleep.

Median milliseconds a step from `millrace bench`, as the range of three alternated runs, with 70 to
1,700 other threads runnable on 32 cores:

| Grid | Pool | 1 thread | 4 | 16 |
| --- | --- | --- | --- | --- |
| 16 x 24 x 16 | Waits for all | 0.25 to 0.45 | 7.8 to 14.5 | 35 to 61 |
| | Gate | 0.24 to 0.34 | 0.28 to 0.36 | 0.30 to 0.63 |
| 48 x 48 x 48 | Waits for all | 5.0 to 7.1 | 11 to 33 | 28 to 38 |
| | Gate | 6.4 to 9.0 | 4.3 to 11 | 8.4 to 20 |
| 96 x 64 x 80 | Waits for all | 17 to 32 | 28 to 45 | 40 to 62 |
| | Gate | 20 to 25 | 20 to 26 | 23 to 60 |

What remains is a thread that loses its core in the middle of a task. A processor quota does the same
to every thread at once, so the default count now heeds the control group's quota too.

`run` gives a thread at least 16,384 points. That figure is a guess: the machine was never idle for
long enough to measure where another thread stops paying.
