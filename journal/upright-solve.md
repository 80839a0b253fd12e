# The pressure solve on upright pencils

## The problem

A pencil that is whole in y is cut in both periodic directions, so no Fourier transform is local any
more. The main job has blocks of 96 x 512 x 90 in 40 x 24, on one-core machines where a byte costs 7 ns
and a message 0.2 ms. One face of such a block is 0.086 bytes a point. Transposing to slabs and then
as before sends 29 bytes a point or more, which is 200 ns against a step of 50.

Each block can solve alone, closed anti-periodically, and expand its faces in the modes of y. What
remains for each mode is a plane problem whose unknowns lie on the grid of cuts. The question was how
to solve that.

## The options

Only the last was built. The others are counts, in faces sent by a rank.

| Option | Faces | Messages | Rounds | ns a point for traffic |
| --- | --- | --- | --- | --- |
| An owner for each mode in each strip of blocks | 10 | 59 to 85 | 3, two of them all-to-all | 8.7 to 9.9 |
| Owners for the low eighth of the modes, and neighbours for the rest | 5.6, and more for relays | About 35 | 6 | About 5 |
| **Two joins and a quadrature for the corners** | 7.2, measured | 19 | 4 | 5.2; 4.1 in fixed point |

**Owners** had been checked in NumPy. The owner joins its strip in x, transforms the strip's faces along
all of x, joins the strips in z, and joins in x again. Every face travels to the owner and back.

**Neighbours for the high modes** looks easy, since nine modes in ten die within a block. The trouble is
the corners. A join in x and a join in z, each made as if the other direction were closed, miss what
passes diagonally. I went through padding each face, solving on 3 x 3 blocks, and a dense matrix for
each corner. Each needed a second mechanism beside the owners, and the dense matrices were a byte a
point each.

**The quadrature** came from asking for the rank of that missing part. It is the interaction of two
opposite quadrants, which is low. Writing 1 / (X + Z + m) as an integral of products of one-dimensional
resolvents shows why: the missing part is the integral of the product of the two joins, and a join has
rank two. Three things made it practical.

- Zolotarev's points need only 3.9 ln(4 cond) nodes for 53 bits. The count falls as the modes rise, and
  is about 13 on average. So the low modes need no other mechanism: nothing has an owner.
- 1 / ((X + a)(Z + b)) splits into partial fractions over X + Z + m. So a corner term comes from the faces
  alone, and goes back as sheets. Nothing visits the whole spectrum for it.
- A corner term is just two more channels for each join, with a complex decay.

The constant mode is the exception, since the contour is pinched between the zero eigenvalues of X and
Z. Shifting it aside loses exactly the part that is constant in x. That is one more term, for which the
ring along x takes a mean and the ring along z solves Laplace's equation from two numbers of each block.
I first tried to avoid that special case with a tiny artificial shift. On paper it amplifies the mean of
r, which is not small in a laminar flow, so it was dropped.

The first build had residuals of at most 6.7 roundings, against 7.0 for `transpose4`.

## Far blocks

The corner terms of low modes reach all round a ring. Sent directly that is 62 messages. The two-level
all-to-all would make it 19, but would send the far values twice: 1.8 faces by count. What a block needs
is only a sum, so the middle block of each run adds up its run first. That is also 19 messages, and
0.8 faces. The route decides the order of the sums, so it is fixed by the layout and ignores
`[solver] exchange`.

## Bits

On the main block, with a random source:

| Coding | Bytes a point | ns a point to code | Net gain at 7 ns a byte |
| --- | --- | --- | --- |
| Doubles | 0.617 | | |
| Lossless packing ("Try the lossless packing on the rings' messages") | 0.575 | 0.03 | 0.26 |
| Fixed point, with a step of 2^-50 of the typical amplitude | 0.479 | 0.23 | 0.74 |
| The same at 2^-49 | 0.470 | 0.23 | 0.80 |
| **The same at 2^-48** | 0.460 | 0.23 | 0.87 |

The residual did not rise from 2^-50 to 2^-48. I did not look further, since each bit is worth 2%.

Fixed point needs every channel in units of its effect on p. My first version gave both channels of a
corner term the larger of their two scales. It passed every test, and showed 0.41 bytes a point. A new
test with blocks of 250 x 210 then gave 45 roundings. The odd channel was too large by the block's
width, it dominated the typical amplitude, and so the step was too coarse for all the others. With
coding off the residual was 2.8, which placed the fault.

The errors are even in the norm of the modes, so in p they grow towards a wall, where a cell's mass is
tiny. A ghost there was up to 3,000 roundings from its owner. It enters the equation times W, beside
far larger terms in y, and in the residual's units it stays under 7.

## The roofline

One core of a shared Zen 5 at 3.2 GHz, with AVX-512. The measured column is the best of five runs of
`pressure_benchmark surface 3840 512 2160 40 24 --alone`. With the other cores busy everything took up
to 1.5 times as long. The limits assume four vector operations a cycle, of which two may multiply, and
0.2 ns to read and rewrite a double in memory.

| Phase | Work a point | Limit, ns | Measured, ns |
| --- | --- | --- | --- |
| transform | 31 operations, one pass | 0.3 | 0.77; 0.68 in cache |
| traces | 14 operations, one read | 0.15 | 0.80 |
| modes | 24 multiply-adds | 0.45 | 0.43 |
| corners | 4 operations | 0.05 | 0.12 |
| join | 0.02 channels | | 0.13 |
| exchange, without the network | 0.08 values coded | | 0.26 |
| sweep | 10 operations, one pass | 0.2 | 0.50 |
| transform back, with the ghosts | 33 operations, one pass | 0.3 | 1.00 |
| Bytes | 0.46 | 3.2 | |
| Messages | 19 | 0.9 | |

The arithmetic is 4.0 ns and the traffic 4.1, of a step of about 50. No phase is more than 0.7 ns above
its limit, which is under 2% of the step. A block of 133 x 1408 x 133 in 77 x 52 takes 5.3 ns, and sends
0.27 bytes a point in 29 messages. Its set-up takes 0.7 s.

The transform in z comes first, with lanes along x, and the one in x leaves its results transposed. So a
plane is transposed once each way. Two real lines go through each complex transform, for any length and
either closure. Four real coefficients then share each pivot, and so each division.

| Tried | Result |
| --- | --- |
| Fetching the next plane during the transforms | 1.66 to 1.17 ns. A miscount first left its last thirteenth out, which cost 0.4 ns and showed as two hot loads in one butterfly |
| Sweeping 2, 4 or 8 wavenumbers in x at once | Level, so 8, which needs no pieces |
| Fetching the next tile during back substitution | 0.05 to 0.15 ns a sweep, close to the noise. Left out |
| Radix 16 | Nothing, for the second time |
| Fetching a large plane's strips in pairs, or in fours | About 7% of the transforms for pairs, and no more for fours |

## Awkward sizes

A closed block can be padded, so its width hardly matters: 97 x 89 took 5.4 ns and 113 x 74 took 5.1,
beside 4.7 for 96 x 90 in the same sitting. A periodic direction cannot be padded. But a ring may have one
member, so a lone block with an awkward length closes anti-periodically and joins itself.

| Grid, on one rank | 0.1.0 | With prime transforms | Joined to itself |
| --- | --- | --- | --- |
| 256 x 128 x 128 | 2.75 | 2.6 to 2.9 | |
| 254 x 128 x 128 | 7.8 | 8.3 | 3.4 |
| 256 x 128 x 127 | 7.6 | 7.7 | 3.3 |
| 251 x 128 x 131 | 14.1 | 12.9 | 3.7 |

## What did not improve

**A lone block of convenient size is level with 0.1.0**, as the first row shows. I had expected to gain from
dropping a transposition. Both make three passes over memory, and the wavenumbers in z are rounded up to
a multiple of eight, so 65 become 72.

A plane of 1024 x 512 does not stay in a core's cache, which makes up to five passes. I counted two ways
to have fewer, and built neither. Fusing the transform in x with the sweeps makes four, but must store
the gains, which brings it to 4.4. Moving a radix of the transform in z into the sweep makes three, with
15% more padding and a second layout of the spectrum. On four threads the transforms of such planes cost
only 1 to 1.5 times a plain pass, so the gain would show only with every core busy. That is the
measurement to make first.

**Thin blocks** pay for the corners, whose number does not shrink with the block. At 32 x 32 in 40 x 16 a
rank sends 3.3 bytes a point. A Moebius map that fits the quadrature to the two directions' ranges
separately would save a seventh of the terms, by count.

**A short wave that crosses a face in step** gives a residual of 18 roundings, against 4 for
`transpose4`, with or without fixed point. I take the cause to be the large net source of each block,
whose solution alone is then several times the true one.

## Later names

The *sheets* of this entry are now called *charges*, and its *tiles* *stacks*, since the step uses both words for other things.
The code was tidied at the same time, and the sizes of the compiled kernels were compared before and after, which says more
than timing on a busy machine. Two moves that looked harmless changed 19 of 475 functions: a plane's strides in a file of their
own, and a helper class of the ghost coder outside its unnamed namespace. With both undone, one function differs, by 80 bytes.

## Memory, set-up and accuracy in 0.4.0

The solve works in place. With its tables and messages it holds 11 to 12 bytes a point on large pencils (7 in float),
and about 9 on a lone one. Set-up takes 0.7 s at ny = 1,408. The modes cost half as much to store and to apply if the
grid and W are exactly symmetric about the centre plane.

`pressure_tests` compares every method with an independent serial solve in extended precision. Its unit is the residual
that one rounding of the largest p would cause. For a random source every method stays under 8 units, on up to 1,408
cells in y and in rings of up to 101 pencils. A short wave that is in phase across a whole side gives `surface` 18,
because a pencil's lone solution is then several times larger than the true one. In float, the same tests take a
rounding to be 2^-23 on a lone pencil, and 2^-18 where pencils are joined.

The values that a pencil finds for its neighbours' cells agree with the neighbours' own to the same accuracy, but not in
every bit. Every method keeps to the rules for the same bits.
