# The manual's limits on statistics and start fields

| Limit | Outcome |
| --- | --- |
| Error bars cover less often under `until_converged` | [Fixed](../bugs/until-converged-ends-on-low-errors.md) |
| Errors in wall units omit that of u_tau | [Fixed](../bugs/errors-in-wall-units-omit-the-units.md) |
| A run of under two turnovers is averaged with its transient | No fix is possible. A flow needs more than that to forget its start, so there is no steady part to choose. Such an average has no error bars, and its verdict is "Not converged" |
| Only a strip of a large start file is checked | [Fixed](../bugs/small-unwritten-part-of-a-start.md) |
| Some drives accept a start of any speed | [Fixed](../bugs/some-drives-take-a-start-of-any-speed.md) |
| A CaNS folder without `geometry.out` is assumed to match the case | Other counts of cells are refused, by the files' sizes and by the divergence. Other lengths give the field stretched to the case's box and projected, which is also what `geometry.out` gives unless the box is repeated |
