# A parabola with white noise was refused as a moving frame

**Found by.** A model that tested the clients and starts. 0.4.0 took such fields.

**How it showed.** With noise of 5% on 16 x 64 x 16 cells, 6 of 100 seeds were refused. With 20%, 7 of 50 were.

**Cause.** A slip at the wall was compared with 0.1% of the speed, and not with the scatter that noise gives a plane's mean.
Polynomials of many degrees were thought never to agree on noise, but they do by chance.

**Fix.** A slip must also be ten times that scatter, which is over four standard errors at the wall. The scatter comes from the
differences between neighbours along x in the lowest plane, so the streaks of a real flow add little. None of 300 such fields is now refused.

**Test.** `test_white_noise_is_no_moving_frame_and_hides_none`.

**Cost.** A frame within that limit goes unnoticed: 3% of the speed in the first case above, and far less on larger planes.
