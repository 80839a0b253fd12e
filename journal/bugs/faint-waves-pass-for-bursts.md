# Faint waves passed for bursts at a wall

**Symptom.** `step_scan 0 176 flows` flagged all 19 of its stratified fluids at rest. With one solve they took 4 to 16 times the steps of `rk3`, and no number was wrong.
A rotating fluid at rest did the same. Linked with 0.5.0, the scan gives the same steps in all five seeds that I tried. That release's own scan stopped at its first start, so its manual's clean result was stale.

**Cause.** The limit on the walls' error bound, and not those on the energy or the scalar. It takes the pressure's error over the time of the mean shear, and that time grows without
end as the flow gets fainter. In seed 34 it asked for a step of 1.5e-5, where the other two allowed 0.4.

**Fix.** It measures against the frequency of the forces' waves, if that is more than the shear. A turbulent wall's shear is far more. All 19 are now sound, in 1.0 to 1.7 times the steps of `rk3`.

**Test.** `DefaultStep.DoesNotTakeFaintWavesForBurstsAtAWall`.
