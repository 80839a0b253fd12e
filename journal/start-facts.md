# Start fields: facts before guesses

## The problem

Six bugs in `bugs/` are about a CaNS field's frame or hand. Each fix moved a threshold between two classes that overlap,
and so bred the next: false frames of 17 to 35%, then true ones left in, then eight false ones in 197 random cases. By
0.3.0 the rule had six thresholds, could overrule the run's own `input.nml`, and still left 1.5 u_tau in a coarse field.

## The rule

A field is changed on what a file or a key states. Its values count only where they leave no doubt. Where two
different inputs can have the same bytes, the refusal names the key that tells them apart.

| Question | The fact | The key, where there is none |
| --- | --- | --- |
| Which checkpoint? | CaNS's own names, `io_backend` and the steps, if they agree | `path`, to a file |
| Which frame? | `input.nml` | `wall_velocity` |
| Of which time? | A variable, or an attribute in a file that no netCDF library has saved again | `field_time` |
| Were these zeros written? | A fill value that is not 0 | `exact_zeros` |

## Options for the frame

| Option | Outcome |
| --- | --- |
| Always demand it | Not taken. It refuses the commonest folder, a resolved channel between walls at rest |
| Take the case's frame if fine cells confirm it to 2%, and else refuse | Built first ("Take starts on stated facts, and say what is done to them"). It refused the fine field of CaNS's own example of a moving frame, which 0.3.0's manual allowed, and left in any frame under 2% |
| On fine cells, take the case's frame within the continuation's own error, take a frame that is over 2% and beyond that error, and else refuse | Taken. The report says when the frame is an estimate |

The files hold no ghost cells, so no fact shows a slow frame. But the continuation's error can be measured: in 15 kinds of
flow, a parabola missed a wall at rest by at most 0.8 of its distance from a straight line's or a cubic's. Three times that
distance is the limit. A scan had 77 random flows on 24 to 96 cells, at five frames each, as shares of the field's greatest speed:

| Frame | With 2% as the limit: left in, taken out, refused | Now |
| --- | --- | --- |
| None | 60, 0, 17 | 59, 0, 18 |
| 0.5% | 55, 0, 22 | 23, 3, 51 |
| 1% | 52, 0, 25 | 19, 7, 51 |
| 10% | 7, 0, 70 | 3, 52, 22 |
| 80% | 3, 0, 74 | 1, 50, 26 |

The worst estimate was out by 4% of the field's greatest speed, in a flow that had barely left rest. That was 0.2% of its case's speed.

Under a flow rate the estimate is still taken out, and changes nothing: the flow rate sets the mean of u anyway. It lets the
check of units pass a field in the frame of its bulk velocity. The test holds the result to 1e-6 in five frames.

## Options for the time

A checksum of the values beside the attribute would show whose attribute it is. But files of 0.3.0 have none, and any edit
of the values, or single precision, would void it. The marks of netCDF need no new format.

## The default when the drive changes

A researcher who changes the drive wants either the new steady state soon, or the response to the change.

| Option | Outcome |
| --- | --- |
| Take the field as it is | Not taken. Every case of 0.3.0 that steps up in Reynolds number would run on, with another meaning and a far longer transient |
| Refuse any change of speed without a key | Not taken. It breaks the manual's own way to a high Reynolds number, and each sweep from one spin-up |
| Convert and say so, with the key that undoes it; refuse a reversal | Taken. Nobody reverses a drive to get the mirror image of the flow that they have, so there the old default was nearly always wrong |

The solvers also scale a job's field down if it far exceeds a flow rate. The leader knows the bulk velocity of a job's last
save, so it reports that exactly, by the same function. For an earlier snapshot of a job with no flow rate, or a mean profile
that is turned, it does not, and the report states the rule, with a null `scale`.
