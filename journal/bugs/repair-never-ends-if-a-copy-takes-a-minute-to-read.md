# A repair never ended if a copy took a minute to read

**Found by.** A model that tested saves and repair from outside.

**How it showed.** One sound copy took 68 s to check. Every repair failed, and blamed the worker that was waiting for
its new copy.

**Cause.** The owner sent nothing until all holders had answered, and a holder that was ready hung up after 60 s.

**Fix.** If the answers take over 20 s, the owner calls those that want chunks again, and tells them not to check a
second time. Signs of life from the owner would have broken holders of earlier releases. The first version took two
rounds, 139 s in place of 70, because an inventory that still lacked the dataset voided the new copy's verdict; only
news does that now.

An inventory also keeps a dataset whose first copy is still on its way in
(`ACopyOnItsWayInStaysInTheInventory`), since dropping it had the same effect.

**Test.** `test_a_copy_is_rebuilt_though_another_takes_over_a_minute_to_read` in `tests/system/test_repairs.py`.

**Cost.** None.
