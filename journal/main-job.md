# The main job of 0.4.0 on separate machines

## The questions, written before the machines were started

On 32 cores the new step makes 1.06 to 1.36 times 0.3.0's simulated time an hour, and 10,000 simulated workers recover in 2 s.
That machine has no tunnel that takes the solver's core, no machines of unequal speed, and no machine that vanishes in silence.

About 100 machines, for a quarter of an hour, are enough for these:

1. Where does the slowest machine's core go, and how much of a step does it wait? That decides between less work and fewer waits.
2. Do the sheet, the tree and the cipher work between real machines, through a rack's silent loss and the leader's death?
3. Do the scripts work, before a mistake costs ten times as much?

Only 1,000 can answer these:

4. Does dt at four billion points stay within 5% of a small box's, and do the checks for wrong bits raise no false alarm there?
5. What is the ratio to 0.3.0 on the main job, and what limits it?
6. Do up to 10,000 real workers behave as the simulated ones did?

A second start of 102 machines, for two minutes, asks what the first could not, since its rings were under 14 long: what a hop costs to
an idle and to a busy machine, and whether the brief freezes are TCP's timeouts.
A third asks whether thin strips in the band, which lose on a quiet core, win on machines whose memory is slow. No core here is like those.
