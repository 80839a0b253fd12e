# A sweep's members started from the first one's conversion

**Found by.** A model that tested the clients and connectors.

**How it showed.** In a sweep of a mapped heat source's factor, the second member had a ninth of the energy that it has
alone.

**Cause.** Uploads were shared by a list of the settings that matter, which lacked `[[forces]]` and `[solver]`.

**Fix.** They are shared by a checksum of the converted values. A key made of the `Conversion` would have missed what is
done to a checkpoint of CaNS. Each member is checked, unless only its name, seed or resources differ.

**Test.** `each_member_of_a_sweep_has_its_own_conversion` in `test_meant_inputs.py`.

**Cost.** The file is read for the check and for the checksum of each such member.
