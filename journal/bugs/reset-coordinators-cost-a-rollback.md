# Jobs roll back after hung coordinators are reset

**Found by.** A model, with the fault `coordinators_hang_and_are_reset` and seed 4611.

**How it showed.** The coordinators hung for 16 s, and came back 2 s later with no memory of their connections. The next leader said that sound workers had fallen silent, and all three jobs went back to their saves.

**Cause.** The workers had called again during the hang, and the kernels had taken those calls. So that thousands can join at once, such a call waits for 68 s, where it once waited for 8.
It sends nothing meanwhile, so only TCP's first keep-alive, at 20 s, showed that it was dead. A new leader waits for 15.

**Fix.** The first keep-alive leaves after 10 s. There is one more of them, so a vanished peer is still given a minute.

**Test.** That fault, in a campaign with the time limits. It is not in `make test`, since it rests on timing.

**Cost.** Up to twice as many keep-alives on the idle connections that use this setting.
