# The Slurm script refused a folder that had only been archived into

**Found by.** A model that tested the operator's tools.

**How it showed.** `archive` wrote into `FOLDER/results`, and the allocation died before its first pack and lost its nodes. Every
later one said "its pack is missing", though there had never been one.

**Cause.** Any `results` counted as a trace of a pack.

**Fix.** It does not if it has folders of `archive` and nothing else, and there is no `earlier-results`. An allocation that is killed
between setting results aside and exporting leaves only archives too, but has made that folder. An empty listing is still refused, since
an error looks the same. The new job has another date, and so another archive.

**Test.** `test_an_archive_alone_is_no_trace_of_a_pack`.

**Cost.** If a user removes a first allocation's routine pack, and `saves-on-nodes` too, the job begins anew, as it does without an archive.
