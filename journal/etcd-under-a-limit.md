# etcd under a limit on the address space

## The problem

With no quota etcd maps 10 GiB at once, so nothing started under `ulimit -v` of 10 GB. Its only option that changes the map is the
quota: it maps 1.1 times that. But one member that reaches its quota raises an alarm, which is stored, and makes every member refuse
every change.

## Options

| Option | Outcome |
| --- | --- |
| Refuse any limit under 12 GB | Not built. Batch systems commonly set 2 to 8 GB |
| The greatest 64-bit quota, so that 1.1 times it wraps round and etcd maps only what the database takes | Built, in "Work under a limit on the address space", and removed. It ran in 1.5 GB, and etcd's source of 3.8.0-alpha still has that arithmetic. But it is an accident, which any check of the option would end. It applied under every limit, however great. A database that outgrew the limit would have crashed etcd, which a coordinator can take for damage |
| A real quota, and nothing else | Not built. One limited coordinator would stop all three, even after its limit was lifted |
| A real quota that is never reached, and an alarm that is cleared | Chosen |

## The rule

etcd gets the greatest map, a power of two, of which three fit in the limit beside 1.5 GB. Where that would be 10 GiB it gets no
quota, as with no limit. The coordinator looks at the database's size ten times a second. At three quarters of the quota it stops its
etcd and names the limit, and the other two go on. A burst, or a larger database that it is sent, can still raise the alarm first. So any
coordinator whose change is refused for that clears the alarm.

## Cost and limits

Nothing changes without a limit. Under 2 GB the database may have 91 MB, which is less than the wrapped quota left it. Only etcd 3.4.23 was run.
`tests/system/test_address_space.py` has one coordinator and three.

A database was also really grown, a megabyte at a time, under 2 GB. A lone coordinator stopped at 94 MB, and had all its records once
the limit was lifted. One of three stopped at 94 MB as it led, and another led 6 s later. One that returned to 150 MB of changes at once
crashed its etcd first, and then stopped at 132 MB. The other two ran a job each time, no alarm was left, and nothing was set aside.
