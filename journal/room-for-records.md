# Room for a coordinator's records

## The disk

Rows and manifests could fill the coordinators' disks. Nothing was lost, but every command then failed, including the `delete` that would make room.

| Option | Verdict |
| --- | --- |
| Refuse a job whose rows would not fit | No. Users give a distant end and stop the job themselves: 10^9 steps would claim 96 GB. It also misses a disk that something else fills. `submit` warns instead |
| Pause only the job that writes most | No. The others would fill the rest |
| Every job saves and waits at a floor, and goes on by itself | Built, through the rule that already stops a job whose output outgrows the workers' disks |

The floor is 80 MB, since etcd takes 64 MB at a time, and 5 kB for each worker, which is an estimate of the last saves' manifests. Jobs go on at a quarter
more, so that they do not stop at once. One full disk of three stops nothing. At first a silent coordinator counted as having no room. Beside
one full disk, a moment's silence would then have restarted every job, so it counts as having plenty.

## Descriptors

Every worker calls a new leader itself, so a coordinator needs one for each. Once they ran out it could not open its own files. Now workers' links are
counted, and leave some for clients, and a client is turned away if its descriptor is among the last 48. `nodes` warns while a quarter more workers would still fit.
The test's 600 idle callers did not stop commits before the change either, so only the warning was seen to fail first. No test has more real workers than descriptors.
