# The time left swung between 4 and 18 hours

**Found by.** A model that watched the page while a machine was slow now and then.

**Cause.** It was the steps left, at the latest dt, times the median of the last few steps' times. That also left out saves and stalls.

**Fix.** The leader keeps fading sums of the seconds, steps and simulated time between rows. They fade over a tenth of the time left, from 10 s to an hour. So
a forecast of hours follows a lasting change only over many minutes. Decisions on moving a job still use the present speed. A new leader begins the sums again.

**Tests.** `TheTimeLeftIsSteadyBesideAMachineThatIsSlowNowAndThen`, in which steps differ 4.5-fold and the forecasts by under 15%, and `TheTimeLeftIsThatWhichTheJobThenTakes`.
