# The figures of 0.4.0

## The questions, written before the machines were started

[The last run](main-job.md) was of a build from before the work on the kernels, the threads and the tree, and the comparison with PowerLLEL was of 0.2.0.
One machine cannot show what a tunnel and unequal machines do to either code.

250 machines, in three groups at once for a quarter of an hour, answer these:

1. What does the release gain on 0.3.0 on 96 machines and a natural grid, in each precision?
2. How does its step compare with PowerLLEL's, `baseline`'s and 0.3.0's on 48?

These need 500:

3. What is the main job's ratio with the code that ships?
4. With 10,000 real workers, does the tree now form again after a change of leader, and does a job step after a cold start?

Three pairs of runs on 1,000 machines would take nearly all of the 490 core-hours that are left, and leave none for the other questions.
