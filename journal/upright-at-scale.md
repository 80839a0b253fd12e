# Upright pencils on 960 machines

The goal was 2.7 times 0.1.0's simulated time an hour: a step 1.9 times cheaper, and 1.5 times as long. The result is 1.43.
[performance.md](../docs/performance.md) has the figures. Each build ran once, for under four minutes, since bringing the machines up took
most of what could be spent on them.

## Where the factor went

| | Hoped | On 96 machines | On 960 |
| --- | --- | --- | --- |
| The step's cost | 1.9 | 1.60 | 1.11 to 1.35 |
| Its length | 1.5 | 1.16 to 1.28 | 1.25 to 1.30 |

The design's trial had compared the two shapes by their bytes, on a typical machine. But a step is the slowest machine's busy time, plus 7 to 10%,
at any size. Among 960, the median machine was busy for 0.35 s and the slowest for 0.87. My guess is that such a machine shares its core or its memory
with a busy guest, which slows arithmetic more than it slows the tunnel, and the upright step trades bytes for arithmetic. I did not profile one.

The step's length is bounded by accuracy in the small box, and by the worst cell in x and z in the large one: there it fell from 0.011 to between 0.0075 and 0.009
after time 0.7. The limit for accuracy was then tightened ([long-step.md](long-step.md)), which costs the large box little and the small one 18%.

## The storm of takeovers

With default settings and twelve spares, the job was slower than 0.1.0: 14.6 time units an hour against 17.9. Without spares it made 36.

A machine that was 2.15 times too slow for 8 s was replaced at once, as a fault. That threshold had been set on 44 to 100 machines, where sound ones never pass it. Among
960, several always do: the run without spares named one 55 times. Four takeovers in 134 s stopped the rows for 10 to 19 s each, since the state
leaves at the slow machine's pace. Each began a save, which took 30 s and made more machines look slow. The machines that left came back as spares.

The rehearsal on 96 had shown the warning, in swaps that gained nothing. We raised their price, and left the path for faults unbounded.

A model of a changing crowd, with 4 of 48 machines at a third of their speed and a handover of 12 s, is now a test.

| Rule | Steps with spares, over steps without |
| --- | --- |
| Replace at once only if the step would be a quarter shorter; then rest for 30 times the estimated cost | 0.86 |
| **The same, resting for 20 times the measured duration** | **Over 0.93** |

The estimate is what fails when machines are slow, so the bound uses the clock. On the model of 96 shared machines, spares still gain 6% where slow spells
last 90 s and 22% where they last 600 s. **None of this has run on separate machines.**

## The cost model

The old factor for the slowest machine, linear in log N, predicted 0.57 s for a step that took 0.94. The measured steps over the typical machine's estimate are
1.32 on 16, 1.96 on 96 and 3.16 on 960. A power law through the ends gives 1.93 for the middle.

## What to try next

1. Profile the slowest machine, and not the median one. Only its time counts.
2. Hand a rank over from the last save, with the spare catching up while the job steps. Then a takeover would not wait on the slow machine, and could be frequent.
   Without the slowest 1% of machines, the step would be about 0.67 s.
3. The savings listed in [upright-step.md](upright-step.md#what-was-lost).
