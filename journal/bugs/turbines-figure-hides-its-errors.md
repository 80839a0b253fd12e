# The figure of the turbines' power hid its errors

**Found by.** A model that tried the live page and the report in a browser.

**How it showed.** One turbine was a bare dot on an axis of 1%, with an error of 18%. Four had a band that filled the
frame, and a turbine 1.5.

**Cause.** Errors were drawn only as a band, and were left out of the range.

**Fix.** Dots have bars, which the range includes. Numbered things have whole ticks.

**Test.** `each_turbines_dot_has_a_bar` in `test_live_page.py`.
