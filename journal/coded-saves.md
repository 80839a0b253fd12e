# Coding saves without loss

## The problem

A job that loses a machine a minute saves every 20 s, and a save's cost is its bytes on the link ([save-cost.md](save-cost.md)). The aim was at most 0.55 of
those bytes, for less processor time in all, with no longer a pause, and with boxes that can still be read alone.

Unless I say otherwise, bits are a value's, in mixed precision, on cells of 8.2 by 3.7 wall units. 0.55 is 17.6 bits. There were three fields:

| Field | Grid | Time |
| --- | --- | --- |
| A, Re_tau 1000 | 96 x 512 x 180, natural | 8 after a `synthetic` start. Its core is still smooth |
| B, Re_tau 550, with a scalar | 192 x 256 x 192, natural | 25, and developed |
| C, Re_tau 395, with a scalar, in double | 128 x 192 x 128, natural, 4.4 in z | 25 |

## Floats have many sizes

A miss is of much the same size all over a group of cells, but a float's last place is not. I counted three ways to deal with that, and built the last.

| Option | Outcome |
| --- | --- |
| Subtract the floats' bits as integers | Near each zero crossing a miss takes up to 31 bits, and sets its whole group's width |
| One quantum, fine enough for nearly all values | About 4 bits wasted on each |
| **The quantum of the largest value, and the bits below it apart** | Those are 2 to 3 bits, and the decoder knows their number from the coarse part |

The fine bits need streams that advance unevenly, which [the ghosts' coder](ghost-coding.md#prediction) had thought too dear for AVX2. One permutation from a table moves the full words
together, as in vectorised ANS coders. A double is its upper word, coded in the same way, and its lower word as it is. All but the prediction is integer arithmetic, so NaN and denormals are no special case.

## What predicts

These are shares of 32 bits on field A, with a width for each 16 misses, and without the cost of a brick's first planes and lines.

| Predictor | Share |
| --- | --- |
| Each plane alone: the best whole orders in x and z, for each band | 0.547 |
| The best whole orders in x, y and z | 0.497 |
| The same without x | 0.505 |
| Least squares on 4 x 4 cells in y and z, for each band | 0.492 |
| The same on 3 x 4, with the neighbours in x of the earlier lines; without them | 0.508; 0.512 |
| **Fading differences in y and z** | 0.473 |

I had expected x to matter most, and had planned transposes for it. It matters least, since the grid is finer in z and y. Planes alone would have missed the aim on developed flow, by about 1.3 bits.

| Then, each by itself | Bits saved | Kept |
| --- | --- | --- |
| Orders 3 and 6, against 3 and 4 | 0.4 | Yes |
| Order 4 in y | 0.05 | No |
| Less fading in a brick's first planes and lines | 0.1 | Yes |
| One plain difference of the misses along x | 0.5 | Yes |
| Bricks of 16 planes, or 32, against 8 | 0.25; 0.36 | No: a fifth slower or more, and a plane costs its whole brick |
| The best fades for each brick | 0.2 | No: choosing costs more than coding |
| Groups of 8 cells in x by 2 in y | 0.25 | No |
| `p_before` less `p` | 3 of its own near a wall and none in the core, so about 0.4 in all | No: reading one array would fetch two |
| Bricks 32 or 48 cells wide | None, and no time either | No |

## What else could go

- **v from continuity** would save about 0.08 more, by an earlier count. A box would then need all three components and their neighbours.
- **The two pressures** cannot be derived. With one solve a step, each is history that the next step uses.
- **A double's lower words** are noise. So double cannot go below 0.5, and would need 10 bits more of prediction to reach 0.55.

## Time

The machine was shared and hyperthreaded, so figures are of runs in turn. These are ns a value to encode with AVX2, where copying a plain shard into the page cache took 2.0.

| Version | ns |
| --- | --- |
| With Highway's `Compress`, which builds its table on the stack in each call | 6.8 |
| A table of our own | 3.9 to 4.2 |
| Four groups of fine bits put as one, a conversion without clamps, and the next brick fetched ahead | 2.3 to 2.7 |
| With the difference along x, and a stronger checksum | About 2.9, against 2.6 for the copy at that moment |

What is left is spread evenly: a fifth for the checksum and the memory, a fifth for the fine bits, and a quarter each for prediction and packing. I had reckoned 1 ns from a count of
75 instructions a vector. It is about 100, and this machine ran under two a cycle.

Fetching ahead the cache line in which a line ends took a further tenth off. Copying lines with our own loop, in place of `memcpy`, gained nothing.

## The result

| Flow | Share of the plain bytes |
| --- | --- |
| Field A; the same job's first 30 steps, with 3 MB of statistics | 0.48; 0.47 |
| Field B, without its scalar; with it | 0.53; 0.54 |
| Field C, in double | 0.74 |
| The tests' coarse 64 x 32 x 64 after one step, mixed; double | 0.75; 0.83 |

No field at Re_tau 1000 was developed in its core. I expect it between A and B. Pencils that are only a few cells deep in z predict less, and were not measured.

These are ms of processor time with AVX2, in one process with 11 keepers on loopback, for 8 + 2 fragments. Each is the median of three saves, and 0.5.0 and this took turns.

| | Writing the shard | Protecting it, at all 11 | Restoring it without its owner |
| --- | --- | --- | --- |
| 96 x 512 x 90 of field A, 0.5.0 | 72, 69, 67 | 490, 480, 490 | 440, 439, 431 |
| Coded | 111, 104, 108 | 371, 368, 372 | 367, 367, 365 |
| Field C without its scalar, 0.5.0 | 89 | 684 | 582 |
| Coded | 161 | 660 | 627 |

So a mixed save takes 14% less time in all, and one in double 6% more. Loopback is the cheapest link. A tunnel's 5 ns a byte would add 290 ms to the gain in mixed precision, and 200 in double.

**The pause has grown, so that aim is missed.** In a real job with AVX-512 and one thread, writing took 0.10 to 0.13 s against 0.08 to 0.09, in a step of 0.24 s. With three threads both took 0.07 to 0.09 s.
Two things could win it back, and neither was tried. The check of all memory after the copy reads the fields again, for 15 ms, and could use sums that the coder takes. And a step leaves the old velocity
untouched, so that could be coded while the next step waits for its join.

## Who checks the code

Each brick has a checksum of its values, taken where they lie. A plain sum would miss values that have changed places, and two signs that have flipped, which are just a coder's likely faults.
The worker decodes all of a new shard before any of it leaves the machine. In the solver that would have lengthened the pause by as much again. An unpacked shard is checked in the same way.
A wrong code first counted only as a failed disk: a bit that was flipped in the coder held a job up for 45 s, and left no strike, nor any event if the save was routine. It now counts as a wrong fragment does. The wait remains.

I also weighed letting the solver copy as before, and the worker code. The pause would stay, but the disk would hold both forms at once, and the plain one would be read and sealed in vain.

## Room

A shard that would not be shorter is written plain, and a coded one is known by being shorter than its pieces. So no estimate of room had to change, no record has a new member, and the worst case is
the old size. The file begins a little larger than turbulence needs, and grows into the floor. Allocating the plain size each time would have passed half of it through free room at every save,
where [another program can take it](floor.md). A job's last save may be tiny, as from rest, so the floor counts its real size.

A lost shard of an earlier release is plain. Its rebuild codes it, finds another checksum, and writes it plain.

## Reading

A brick has 8 planes, and an export of a large grid read one or two at a time. So a reader keeps the codes of the bricks that it has begun. That failed once a layer of a block's five arrays outgrew its 6 MB,
and each brick was still decoded for every tile. Exports now cut their tiles where bricks end. This is an export of 768 x 32 x 768 in mixed precision from 2 x 2 workers, twice each, on a busy machine.

| | MB on the wire | The client's user seconds | Its memory, MB |
| --- | --- | --- | --- |
| 0.5.0 | 318 | 1.3 | 57 |
| Coded, in tiles of one plane | 1,475 and 1,525 | 6.3 | 163 |
| Coded, in tiles of bricks | 233 | 2.2 | 152 |

By the code, and not measured, some reads still decode a brick several times: an export whose row of bricks has over 3 million points, a relayed part of over half a million, and a restore from slabs onto pencils.
An aligned export reads the next bricks of v and w too, and a side view reads a whole brick for each line.

Packs used to fetch values and lay them out again. They now fetch a shard's bytes. A takeover sends one coded brick in each message.
