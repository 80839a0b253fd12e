# Workers on one machine fail together

## The problem

Three machines ran six workers each, with no `--rack`. `status` said that a save survived "any 3 workers, or any 3 racks", and the
loss of one machine destroyed it. A worker without a label was a rack of its own, although the leader knew of the common address,
and used it for memory and disk.

## The options

None was timed, since they differ in what they get right.

| Option | Why not |
| --- | --- |
| The worker takes its host's name as its default rack | It mends only the default. Labels that differ on one machine, or one label for all, still put a shard's copies on one machine |
| A machine takes the first of its workers' labels | If each machine has the labels `socket-0` and `socket-1`, all become one rack, and nothing is spread. And the loss of the other label is claimed, and not survived |
| A machine whose labels differ is a rack of its own | It really stands in one of those racks, and goes with it. So a rack is claimed that is not survived |
| Place over two levels, machines within racks | It would survive more machines than racks. But every rule of placement and repair would need both levels, for a gain that nothing promises |
| **Join racks through their machines, and fall back to machines** | Chosen |

`machines/domains.cpp` derives one *failure domain* for each worker, and all placement and repair take that as its rack.

1. Workers are on one machine if they have one address, or one kernel (its boot id). The address carries a machine over a reboot, and serves for
   records of earlier releases. The kernel finds containers, and machines with several addresses.
2. Racks that have workers on a common machine are joined. So whatever a label or a machine takes with it lies in one domain.
3. If that leaves one domain, or one too large for the rest to hold its data, and some machine in it has several workers, its machines are the domains.
   `status` then shows no rack.

A cluster with one worker on each machine has exactly the domains that it had.

The workers that count are all that are listed, down or drained. If only those that are up counted, the loss of one rack of two would change what a "rack"
means just when data is being compared with its goal. The price is that the remaining rack's machines are not told apart until the other is removed.

## A cluster on one machine

`millrace run` and `cluster up` put all workers on one machine. Taken literally, that is one domain, and no placement could survive it.
So nothing is lost by spreading over something finer, and something is gained: a worker's process or folder can be lost alone, and people rehearse
the loss of a rack there. So network namespaces or addresses stand in for machines, and failing those the workers do. Data is placed as before.

What is shown must still be true. `protection` has `machines`, which is then 0, and its text ends "but not of the one machine that runs them all".
A warning was the other choice. It would stand on every local job for ever, and teach people to pass over warnings.

## The count of machines

`machines` is a lower bound, and needs no second survey of the shards: the larger of the domains that are survived, and the workers that are survived over
the most workers on any machine. It is exact with one worker on each machine. `Domains.ProtectionNeverClaimsMoreThanIsTrue` tries the losses on 40 random
mixtures of machines, addresses and labels.

## Machines that were resumed from one image

Virtual machines that were resumed from one image of memory have one boot id, and the same numbers for their namespaces. The first rule took them for one machine,
which was thought only to understate protection. It changed placement too: two images joined all racks into two domains, and with one image even workers with a common address were spread as if apart.

| Option | Why not |
| --- | --- |
| A boot id joins only workers with one host name | Containers have host names and addresses of their own, so the first bug would return for them. And resumed machines may keep their image's name |
| Also compare the kernels' times of boot | A clock that is set between two workers' starts parts them, and machines whose clocks are not set stay joined |
| **Distrust a boot id that is seen to be copied** | Chosen |

Within one kernel, a network namespace has one set of addresses. So each worker reports its namespace with a digest of its host name and that namespace's addresses.
If two workers at different addresses have one boot id and one namespace, and their digests differ, that boot id joins no namespaces. Its machines are known by their addresses, as without it.
The namespace is named by its cookie, since its inode goes to the next container when it ends, and a replaced container would look like a copied machine.

## What it cannot see

- Virtual machines on one host have kernels of their own, and need a common `--rack`. So do containers with addresses of their own on resumed machines.
- Before Linux 5.14 there are no cookies, and a replaced container can make a boot id look copied until the old worker is removed.
- A few resumed machines whose containers all have different cookies are taken for one.
