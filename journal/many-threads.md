# The step on many threads

## The problem

On 32 threads a step of `demo` was a fifth dearer than in 0.3.0, and so was the correction of a large grid. [memory-passes.md](memory-passes.md) guessed that the first came from
the sums of thin tiles' rims. **That was wrong:** they are 2% of `demo`'s profile. Waiting threads and the kernel's scheduler were 22%, and 32 threads were slower than 16.

| Threads | 1 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| `demo`, ms a step | 28.4 | 12.5 | 9.1 | 7.0 | 7.9 |

**Method.** The median step of `millrace bench` on a virtual Zen 3 with 32 cores, which ran nothing else, though its host did. One build held all the variants of a trial, and
ran them in turn, twice. Every change here keeps the bits.

## Threads stay awake

A thread spun for about 40 µs, and then slept. So most slept at the end of each loop, and a step has a dozen loops. On a virtual machine the host must then wake the core too.
Now a thread waits for 2 ms before it sleeps, and offers its core to others every few microseconds.

| Awake for | 40 µs, as before | 300 µs | 1 ms | **2 ms** | 5 ms | 2 ms, never yielding |
| --- | --- | --- | --- | --- | --- | --- |
| `demo` on 32 threads, ms a step | 8.4, 7.9 | 6.8, 6.5 | 6.1, 5.9 | **6.0, 5.8** | 5.7, 5.6 | 5.9, 5.8 |
| Three of those at once | 12.7, 11.6 | | | **11.9, 9.6** | | 19.8, 18.7 |

So the yielding is what makes it safe on [a machine that is not idle](threads.md). I feared that a thread which yields to programs that never do would lose its turn.
Beside eight busy loops on four cores, four threads took 46, 41 and 43 ms a step before, and 47, 46 and 37 after. The price is processor time: a waiting thread now counts as busy for up to 2 ms.

## A large plane is corrected in strips

With 384 x 512 x 360 cells, one plane of the correction's six arrays is 3.4 MB in float, and the phase runs at memory's limit. Each plane was corrected whole, and then read again
to copy its ghosts and to sum the tiles' rims, which with 30 tiles are 60% of the velocity. Each plane of phi was also read three times.

Now the velocity's ghosts and rims are made for each strip of about 64 KB an array, just after its correction. Where x is not cut, a strip is also followed up through eight planes,
so that phi is read once. A pencil of 96 x 90 is one strip. The same sums are taken and compared as before.

| Natural grid, mixed, 32 threads | Whole planes | Strips of 64 KB | **64 KB, eight planes** | 30 KB, eight planes | 130 KB, eight planes |
| --- | --- | --- | --- | --- | --- |
| The correction, ms | 35.2, 32.7 | 33.6, 30.8 | **29.3, 28.6** | 29.6, 28.2 | 30.1, 28.5 |

That is 0.3.0's figure again, and about 3% of the step. The phase reads six arrays and writes four, at about 100 GB/s. The transforms, which are the plainest passes, get 87.

## What lost

| Trial | Result |
| --- | --- |
| Plain stores for `demo`'s delivery, in place of those that pass the cache | 6.2 and 6.1 ms, against 6.0 and 5.8 |
| 14, 32 or 40 tiles for `demo`, in place of 20 | 7.1, 6.7; 5.5, 5.3; 6.6, 4.9. With 32 the deepest tile is as deep as with 20, and the total work is greater. Three more pairs gave 0.90 to 0.92 for 32, and 0.97 to 1.00 on `retau180`. I cannot explain that gain, and have not tried fewer threads, so the rule is as it was |
| Each thread touches its own part of the fresh arrays before a start's first sweep ("Take a start's fresh pages on all threads at once") | I guessed that threads which meet on a fresh huge page each clear a copy. On eight threads the first step after a restore lost 0.03 s, and the touching took 0.03 |

**Not built: tiles that are cut in y.** With 32 threads a tile of `demo` has four rows, so the stages do 1.75 times the work and read 2.75 times the bytes. Two layers would allow
deeper tiles, and I estimate 0.7 to 0.9 of the stages' time. But an implicit system may cross the cut at any step, so a layer must be able to begin again lower down, and the planes that it then borrows
need sums of their own. The large grid would gain nothing: its sheets hold 20 rows at most, so two layers would make 36 tiles for 32 threads.

## One thread: nothing was kept

On a pencil the profile is flat. The momentum kernel is 95 operations in 155 instructions, and nothing else is over 7% of a step. These trials ran on a shared Zen 4, in mixed precision on 2 x 2 pencils
of 96 x 512 x 90, with the variants in turn every few planes. "Keep three trials on one thread's kernels" holds the first three as a patch.

| Trial | Its kernel's time |
| --- | --- |
| The search for fast cells lists the vectors whose v might be fast, and finds rooms only for those | 1.3 to 1.5, and 1.3 to 1.5 with long rows on a natural grid. I had expected 0.65 |
| Near the end of a plane the substitution fetches the start of the one below; or it always fetches a plane ahead | 1.03; 1.11 |
| Each line of ghosts across x fetches a third of its rows, since three share a cache line; the same into the first cache; no fetching | Decoding 0.97; 1.2; 1.25. The first is 0.1% of a step |
| GCC's `--param=lim-expensive=1`, which spreads more of the momentum kernel's weights before its loop. Timed alone, on zeros | 0.94 to 0.99 with AVX2, and 0.95 to 1.02 with AVX-512. That is 1% of a step at most, and clang-tidy complains of the option |
| That with `-fschedule-insns -fsched-pressure` | 0.95 to 1.03 |
