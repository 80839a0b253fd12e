# Trials for 0.6.0 on separate machines

## Which sweep to build

The question was written before the machines were started. On a host with 300 MB of shared cache, sweeping the walls' layers in strips of a few rows loses. The separate machines have AVX2,
512 KB of L2 and memory that neighbours slow down at random, and a step waits for the slowest of them. **Which strips, depth of tiles and prefetching give the least time on the median machine, and on the slowest tenth?**
No core of our own is like those. The tail needs about 100 machines, each timing every variant once in a random order.
