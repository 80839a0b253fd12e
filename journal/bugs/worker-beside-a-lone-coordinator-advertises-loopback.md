# A worker on a lone coordinator's machine told the others to call 127.0.0.1

**Who found it.** A model that read the worker's start while it mended orders and uploads. It stayed a lead until it was tried with
two network namespaces, each with its own `/etc/hosts`.

**How it showed.** Debian gives a machine's own name the address 127.0.1.1. With one coordinator, named `head`, a worker on `head`
and one elsewhere, a job on both never took a step, and blamed the remote worker. The first try passed, because the worker on `head`
sorted first and so made the calls itself.

**Cause.** A worker took the address of its route to the coordinators. Other routes were preferred to loopback, but here there was
none. `--host head` had the same mistake: it listened on 127.0.1.1 alone.

**Fix.** Such a worker is known by the coordinator's name, which leads to that machine from everywhere. A name that is loopback at
home stands for every interface, as it does for a coordinator. `localhost` and numeric addresses stay as they are.

**Test.** `test_a_worker_whose_machine_knows_its_name_as_loopback_can_be_reached_by_that_name`.

**Cost.** Those workers listen on every interface, and their callers look up a name.
