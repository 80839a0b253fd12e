# One flipped bit failed a job for good

**Found by.** A model that flipped bits in a solver's memory.

**How it showed.** The job was `failed`, its grid was blamed, and `resume` was refused beside a sound save.

**Cause.** The first blow-up was final.

**Fix.** It is final only once it has [repeated from the save](../after-an-alarm.md).

**Test.** `wrong_bits_test.cpp` and `test_faulty_machines.py`.

**Cost.** A true blow-up is reported later, by the time since its last save.
