# A lost flow stayed in a folder if an archive had taken the true records

**Found by.** A model that tested the fixes to result folders, as a lead.

**How it showed.** A job was exported, put back to a backup, and went another way in another layout. `archive` took those
steps' output elsewhere. The next export into the first folder joined the new records to the lost flow's, and kept its snapshots.

**Cause.** A folder was judged only by comparing it with what the cluster still had of the same steps.

**Fix.** The folder's note now has the job's lineages. The first step that has another layout or build since is where the
flows part, and all output from there on moves into `earlier`. Comparing times with the rows was considered first, but
a fixed `dt` hides the difference. A folder that 0.2.0 wrote has no note, and is only compared.

**Test.** `test_a_lost_flow_leaves_a_folder_though_the_cluster_has_nothing_to_compare` in `tests/system/test_repeated_results.py`.

**Cost.** None.
