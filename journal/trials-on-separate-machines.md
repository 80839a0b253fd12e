# Trials for 0.6.0 on separate machines

## Which sweep to build

The question was written before the machines were started. On a host with 300 MB of shared cache, sweeping the walls' layers in strips of a few rows loses. The separate machines have AVX2,
512 KB of L2 and memory that neighbours slow down at random, and a step waits for the slowest of them. **Which strips, depth of tiles and prefetching give the least time on the median machine, and on the slowest tenth?**
No core of our own is like those. The tail needs about 100 machines, each timing every variant once in a random order.

96 machines ran it twice. They turned out to have 1 MB of L2 and AVX-512, so AVX2 was forced. These are the ms of a step's stages.

| | Median | 90% within | 98% within |
| --- | --- | --- | --- |
| Natural grid: 0.5.0 | 84 | 117 | 144 |
| **The new sweep** | **69** | **94** | **111** |
| With no fetching by the stages | 72 | 101 | 127 |
| In two tiles | 75 | 107 | 126 |
| Thin wall cells: 0.5.0 | 114 | 149 | 201 |
| **The new sweep, in whole planes** | **103** | **131** | **178** |
| In strips of 12 rows | 121 | 170 | 228 |
| Of 4 | 130 | 194 | 262 |
| Of 2 | 135 | 221 | 312 |

Strips lose, and lose more on the slow machines, which they were meant to help. So the sweep takes whole planes, in deep tiles, and fetches. [Its entry](sweep-for-avx2.md) has the phases, and a second trial.
