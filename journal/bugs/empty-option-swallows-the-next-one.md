# An option without a value took the next option for it

**Found by.** A model that tested the clients and connectors.

**How it showed.** `--staging= --cluster=A` exported a job of the default cluster, and `--staging= --keep` lost its
`--keep`.

**Cause.** The parser reads `--name=` as `--name`, and takes any next word.

**Fix.** `--name=` is refused. So is `--name` before another option, which an unquoted, unset variable gives.

**Test.** `an_option_without_its_value` in `test_meant_inputs.py`.
