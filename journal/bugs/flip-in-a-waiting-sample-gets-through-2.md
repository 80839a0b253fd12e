# A flip in a line that waited for its transform reached a spectrogram

**Found by.** A model that flipped bits in stopped solvers. It showed in one run of two, each of 32 flips.

**Cause.** By reading, there were two unguarded waits. A batch of 40 lines is decoded at once and transformed eight at a time, so most of them wait in the
work space. And a round's messages were summed only once the last had come, so the first waited unguarded for the slowest rank. The first fits the report, which had one rank.
The second is the longer on a cluster, and the planes' spectra, the sums by height and the local averages had no sum there at all.

**Fix.** `WholeRound` sums each message as it arrives, and compares after the last use. All five users of such rounds have it.
The work space's lines are summed as they are written, and again after the transform.

My first version threw from the transform, but a thread's task must not throw. So the difference is kept, and looked at once the threads are done.

**Test.** `WholeRound.*` and `LineSpectra.AFlipInALineThatWaitsForItsTransformIsFound`. They test new code, so they could not be run on the old.

**Cost.** Two passes over a sample's messages, for those that had none. It was not timed.
