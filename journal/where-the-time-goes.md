# Where the time goes

## The questions, written before the machines were started

The main job has not run on more than 200 machines since the longer step, the split sweep, coded saves and the quicker noticing landed. The tail grows with the count of machines,
so the largest cluster that can be had answers these, and a smaller one cannot:

1. In each phase of a step, when have half of the machines finished, when 90%, and when the last? What did they do until then, and why are the last ones last?
2. How long do a machine's slow spells last? That decides between quicker moves, more spares and slack.
3. Is dt in a box of 4 billion points within 5% of a small box's?
4. Do 4 billion points go on through hiccups, a loss a minute, a lost rack and a dead leader, beside forty clients? What breaks first?
5. What do a step and a save cost with the full-size run's pencils, at 24 billion points?
