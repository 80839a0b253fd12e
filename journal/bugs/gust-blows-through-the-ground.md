# A gust blew through the ground

**Found by.** A model that tested flows, forces and solid ground.

**How it showed.** At each corner of a table of flow rates, the flow in cubes jumped far over 1% of the friction velocity.

**Cause.** The pressure jumps there, its extrapolation misses that, and the projection lets the step times the jump into the ground.

**Fix.** `rate_for_jolts` shrinks the steps towards each such change, until that product is 0.2% of the friction velocity. It covers pressure gradients, winds, factors and
pulsations too. The rms in the cubes now reaches 0.2%.

The drag itself jumps at a corner, and still takes about five steps to settle, with an overshoot of 15%. In one run those steps lasted 0.0002 each, where they had been 0.03.

**Test.** `NoMoreSeepsThroughAtASuddenChangeOfTheDrive`.

**Cost.** About 200 more steps at each sharp corner. A pulsation of period 0.5 took 2.5 times the steps.
