# Losses on separate machines

## The questions, written before the machines were started

One machine has no tunnel that takes a solver's core for each byte of a save, no hosts that freeze a machine for a second, and no 192 ranks that must all go back to a save at once.
Release 0.5.0 kept a fifth of its rate there with a loss each minute, where one machine had shown about the same, but the cures all depend on those three things. So 200 workers, for a quarter of an hour, answer these:

1. Does giving a silent machine up after 5.5 s raise false alarms among 200 shared machines?
2. What share of its rate does a job keep with a loss each minute, and where does the rest go?
3. What does a coded save cost there, and how long does it take to commit?
4. Do cloned virtual machines count as separate machines in `protection`?
5. With the longer step and the first changes to the sweep, where does the median machine's time go, and the slowest one's?
6. (Added during the run.) A lone pencil takes 81 ms there, and 132 on the slowest fiftieth, but joined ones take 180 and 500. Is that because a machine that sleeps between steps loses its place on its host?
