# A burst's onset outruns the long step

**Open.** It has no test, since the twin takes over a minute.

**Symptom.** On cells of 11 by 5 wall units, one burst of a start leaves rms v at the wall 3.4% high for 12 viscous time units, and a gradient 6.6%. Over the twin's 100 units they are 0.95% and 2.1%,
which is at the bounds, and over its first 75 they are past them. Three other seeds on that grid reach 0.6% and 1.8% in the mean, with windows of up to 1.5% and 3.3%.

```sh
build/step_error benchmarks/stepping/boxes/start1000.toml 1 twin=99 initial.seed=915 'grid.cells=[108,128,120]' grid.stretch=2.4
```

| Rule | rms v in the first 75 units, and in the worst window | rms gradient |
| --- | --- | --- |
| Today's | 1.3, 3.4 | 3.0, 6.6 |
| Without [the easing in violent bursts](../violent-bursts.md) | The worst window has 3.1 | 6.2 |
| With no long step, at about twice the steps | 0.5, 0.8 | 1.1, 2.4 |

**Cause.** It is the long step, and hardly the easing. The window before the worst still has steps of 0.63 viscous units, and an error of 3%. So I suspect that the limit, a mean over the box, sees
the burst too late. Twins that begin anew with each window still have 1.3% and 2.5%.
