# Unequal racks deadlocked saves

**Found by.** A model that tested saves and rebuilds on real processes.

**How it showed.** With racks of 80 and 20 and no fault, saves stood for 20 s at a time, and sound workers were accused.

**Cause.** A keeper served 96 links, and further callers waited unanswered. Each owner held places with some holders while it
waited for others.

**Fix.** A keeper takes 96 copies at once, and answers further senders `busy`. Its other 32 sessions never wait for a sender, so
readers and new callers always get through. An owner that hears `busy` gives up all its places, calls that one holder until it has
room, and then the rest. Calling in one order and holding on would also be free of deadlock, but a long wait would outlast the
earlier holders' patience. A keeper whose copies have all stood still for 80 s refuses instead.

**Test.** `CrowdedHolders`.

**Cost.** The paced shards of a large rack go in rounds of 96 for each holder.
