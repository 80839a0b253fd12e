# Workers that take their disks with them

## The problem

Five of 16 workers were given SIGTERM, and lost their disks 30 s later, as pre-empted machines do. They forced a save,
held its fragments themselves, and exited within 4 s. Nothing moved what they held of a finished job. Both jobs were lost,
though `millrace drain` at the notice kept both.

## The options

| Option | Result |
| --- | --- |
| Make every SIGTERM a drain | Not built. A rolling upgrade would copy every disk once, and a shutdown would never end |
| With `--ephemeral`, set the administrator's drain | Enough for five of 16. But a drain gives up no protection, so it moves nothing if fewer than four workers stay, or if one of two racks goes. Those are just the cases in which all would be lost |
| Treat the worker as down at the notice | Its copies could then not be read, and with more than three going they are the only ones |
| A drained worker whose copies can be read, but count for no protection | Chosen. It is one condition in `protection_at`, and the planner of repairs does the rest |

A drain now has causes: the administrator, wrong bits, and notice. Each ends by itself, so a new process ends the third
and leaves the others.

The worker has no limit of time, since leaving early gains nothing. Nor does a second SIGTERM end it, since the shutdown
that follows a notice sends one. It exits on the leader's word, which is the same test
as `drained` in `nodes`. Repairs are paced to spare a job's steps, so a worker that rescues a copy is told to hurry.

An idle worker held 83 MB of two saves, of 152 and 94 MB, while the five others stepped. All shared three cores of a busy
machine. The two ways were timed in turn:

| Until it could go | Seconds |
| --- | --- |
| `millrace drain`, whose repairs are paced | 3.6, 4.2, 4.0 |
| SIGTERM with `--ephemeral` | 0.9, 1.0, 0.9 |

One thing was tried on paper and dropped: keeping a job's previous save until the new one is whole without the leaving
disks. It doubles what must be rescued within the notice, and the new save's fragments avoid those disks anyway.

## Ordinary workers

Their disks return, so nothing is lost. But the save that they forced had its fragments on them, and with more than three
stopping it could not be read until they did. They now take no new copies, unless that costs protection, or more than three
quarters are stopping. Without that bound, the last four workers of a shutdown would be sent the whole save.
