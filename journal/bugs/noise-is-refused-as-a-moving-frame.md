# A parabola with white noise was refused as a moving frame

**Found by.** A model that tested the clients and starts. 0.4.0 took such fields.

**How it showed.** With noise of 5% on 16 x 64 x 16 cells, 6 of 100 seeds were refused. With 20%, 7 of 50 were.

**Cause.** A slip at the wall was compared with 0.1% of the speed, and not with the scatter that noise gives a plane's mean.
Polynomials of many degrees were thought never to agree on noise, but they do by chance.

**Fix.** A slip must also be ten times that scatter at the wall. Each point's values are led to the wall by a parabola, which leaves
nothing of a real flow's eddies. The scatter is then taken from the means of 4 x 4 patches of that plane.

**Wrong guess.** The scatter first came from the differences between neighbours, which is right only for white noise. Another model found that
noise which was smoothed over two cells was still refused for 7 of 8 seeds. The lowest plane's whole rms would hide slow frames under real streaks.

**Test.** `test_white_noise_is_no_moving_frame_and_hides_none` and `test_smooth_noise_is_no_moving_frame_and_hides_none`.

**Cost.** A frame within that limit goes unnoticed. That is about 1.4 times the rms of white noise on 16 x 16 cells, and less on larger planes.
For smooth noise it is up to 2.5 times.

**Still open.** Another model tiled smooth noise 4 x 4, which makes the patches equal, and 9 of 10 seeds were refused. So were 5 of 10 that were smooth over a
quarter of the box. A floor from the noise's rms would take them, but would also hide more real frames, and a refusal that names its remedy is the lesser harm.
That was not tried. The tiled case of `test_smooth_noise_is_no_moving_frame_and_hides_none` is expected to fail.

**Since 0.6.0.** The patches are gone, and [the whole profile decides](../doubtful-inputs.md#frames). The tiled case passes.
