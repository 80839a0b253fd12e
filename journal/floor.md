# A floor of room for the next saves

## The problem

Admission counted room for two saves, and nothing held it. The leader knew a disk only from reports that were seconds old. So:

- A drain's repairs filled disks that had been under half full, and saves failed for a minute or two.
- When other programs filled every disk, a save committed without fragments, or a job's output used up the rest before it could pause.
- A spare whose disk had just filled took over, and the job missed the save of an orderly stop.

Each had been met with a further rule about reports, and each rule left a gap of its own.

## The design

The leader tells each worker one number: the bytes that the next saves of running jobs will put there (`leader/data/floors.cpp`). That is its own shards, its
fragments by the present placements, and the records of the steps since the last save and of 6 s more. A worker that holds no fragments gets those of a typical holder,
since it may become one. The worker allocates that room (`saving/floor.cpp`), and every write has a class.

| Class | Takes |
| --- | --- |
| Save | Free room, and then the floor |
| Rescue, of a shard that is close to being lost | The same |
| Other: uploads, drains, joins and other repairs | Free room, less whatever the floor still lacks |

`room_on` is the leader's one view of that. A stale view now costs a refused background write, and not a save. A successor is not ready until it
reports its floor, and an attempt ends at its start if a member cannot hold the room of its shard.

A save takes free room first, so on a disk with room its path has the same calls as before, and takes no lock. The price is that the floor is filled again while
the save is in flight, so such a disk briefly has three saves' room allocated. On tmpfs, all three count as memory.

## What was tried

**One allocated file, cut short just before each copy is created** (commit "Spread copies over machines, and hold room for running jobs' saves"). It holds against a program that fills the disk once.
A program that tried again every 10 ms stopped the saves of four workers within 8 s. Each cut freed 32 kB more than the copy took, and between the cut and the allocation the room was free.

**Blanks.** A dead save's copies are moved into the floor, and the next save overwrites them, so their room is never free. The one file keeps what they do not cover. Only files with final names
become blanks, since a solver that is left over may still write to any other. A reader that still has a dead copy open finds that its checksums fail, as with the spare.

**Blanks alone** still failed, because saves grow and shrink by a sixth with their statistics, and one lost race then cost the whole blank. So room now enters and leaves the one file in up to 64 pieces,
a lost piece is taken again, and the floor has a sixteenth to spare.

**A floor of one largest save** then failed even against a program that came every 100 ms. That was no race: the disk had filled beside a small save, and later two large ones had to fit. The floor now adds the difference
between the largest save and the smallest.

The trial of a disk at first took its room from the floor too. After one refusal it opened that race every second. It now overwrites a block of the floor.

**A disk that has only its floor** was at first an ordinary holder, since it was not full. A new job's fragments then took the room that was held for an older one.
Such a disk is now used only where a save would be weaker without it, and a job that has no workers is admitted only on room above the floors.

**Ending an attempt whose member lacks its floor** at first went round for ever under a quota, where the disk reports free room. The worker now reports such a disk as unwritable.

**A heartbeat at once for each change of floor** shifted the members' reports of speed, and took one run of `Crowds.SparesGainFromLongSpells` from 0.983 to 0.978. Only a rank that is starting waits for that report, so only then is it sent early.

**Floors for the present holders alone.** In one of 100 seeded drains, a new worker was filled by repairs, became a holder, and refused three copies. Hence the typical share on all others.

## Limits

- A program that keeps retrying still wins small pieces, and wears the floor down. With four workers on overloaded cores and saves of 10 MB a disk, one that came every 100 ms won about 0.4 MB of a disk in
  25 saves, and one every 10 ms 2 to 3 MB. One that came every millisecond stopped the saves after 11. Each figure is of one run.
- ZFS and Btrfs need new blocks to overwrite old ones, so other programs can take the room there.
- A snapshot is kept, so it uses the floor up. The job then pauses by its share of the disk, as before.
- A job that saves several times a second can begin a save before its holders have deleted the last but one. On a disk with only its floor, that save waits a second or two.

## Disks and memory

A disk is now a host and a file system. Under one address, separate disks had been summed against one. A worker reports each limit on its memory with the control group that
has it, so limits of their own are not shared out, and a common one still is. Both are keyed by address and not by kernel. If two machines were ever taken for one, that would only
understate protection, but here it would refuse jobs.
