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

## Several workers on one disk

Twelve workers shared a tmpfs of 215 to 280 MiB, with saves of about 100 MB and floors of 140 MB. Release 0.5.0 made all 6 saves of 14 s at each size. With floors, the job stopped saving
after 3 at 215 and at 250 MiB, with up to 140 MB held unused by workers that had already written. There were three causes.

- **The reserve was taken.** All workers get their floors at once, and each saw the same free room. Each removal also let a floor take 32 kB more than it had freed. A worker now looks again
  after it has allocated, and gives back what the reserve lacks, but never more than the free room that it has just taken. So other programs gain nothing by it.
- **Some workers seemed to have only their floors.** The leader added the neighbours' floors to a report, and later subtracted newer figures. It then placed saves on fewer holders, whose floors did not cover them.
- **No worker can use another's floor.** Once one refuses a write on a disk that copies and floors have filled, the leader takes all floors there away until a save has committed.
  It does not if the reserve is gone, since other programs have then filled the disk, and what was given up would not come back.

With all three mended, the job made 6 saves at 215, 230 and 250 MiB. They were not measured singly. A lock for a whole file system was rejected, since one stopped worker would block the others' saves.

## What it costs

Four workers saved 90 MB as often as they could for 8 s, in turn with 0.5.0, on shared cores: 55, 52 and 47 saves against 52, 55 and 47. The bytes, writes and syncs of a save are the same.
A worker makes about twice as many calls on files in all, 436 against 215 for each save that was seen. Most are `stat`, and the rest keep dead copies as blanks.

## Limits

- A floor covers the present placements. If a holder is lost or restarts while other programs have filled every disk, the others' floors may not cover their larger shares, and saves wait for room.
- A program that keeps retrying still wins small pieces, and wears the floor down. With four workers on overloaded cores and saves of 10 MB a disk, one that came every 100 ms won about 0.4 MB of a disk in
  25 saves, and one every 10 ms 2 to 3 MB. One that came every millisecond stopped the saves after 11. Each figure is of one run.
- ZFS and Btrfs need new blocks to overwrite old ones, so other programs can take the room there.
- A snapshot is kept, so it uses the floor up. The job then pauses by its share of the disk, as before.
- A job that saves several times a second can begin a save before its holders have deleted the last but one. On a disk with only its floor, that save waits a second or two.

## Disks and memory

A disk is now a host and a file system. Under one address, separate disks had been summed against one. A worker reports each limit on its memory with the control group that
has it, so limits of their own are not shared out, and a common one still is. Both are keyed by address and not by kernel. If two machines were ever taken for one, that would only
understate protection, but here it would refuse jobs.
