# A listening leader was deposed in a cold start

**Found by.** A model that started 5,000 simulated workers and their coordinators together.

**How it showed.** After 11 s a follower took over, saying that 4,002 workers could not hear the leader.

**Cause.** Until it has heard a majority, such a leader answers nobody. Workers call it ever more seldom, and the followers,
who do answer, twice a second. So a follower counted more callers.

**Fix.** A listening leader counts all who have called in the last 12 s, and is not taken to be cut off while that count rises.

**Test.** Only `control_plane.py`, which counts the terms of a cold start.

**Cost.** A leader that is cut off while it listens is replaced up to 12 s later.
