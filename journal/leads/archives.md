# Leads about archives and clients

A model that tested the fixes of archives and clients left these.

| Lead | Outcome |
| --- | --- |
| An `archive` after `export --aligned` makes the snapshots unaligned again, and leaves `series.xdmf` | The first is meant, since only an unaligned field has every bit. The second is reproduced and fixed: `no_series_names_a_snapshot_that_is_no_longer_aligned` |
| `--cluster ""` falls back to `MILLRACE_CLUSTER` | Reproduced. An empty path is now refused: `an_empty_path_does_not_stand_for_the_default` |
| Setting stale files aside in S3 needs the right to delete | No longer: an export [removes nothing](../one-content-for-a-name.md) |
| A series with damaged coordinates is replaced without going to `earlier` | Reproduced and fixed: `a_damaged_earlier_copy_is_not_trusted` |
| Its damaged attributes may stay | True by reading, and not changed. `archive` compares records and coordinates. The attributes come from the job's case, which it does not take off the cluster |
| `planes()` and `probes()` are opened again by name | [Fixed](../bugs/python-whole-field-changes-under-a-later-export.md) |
| `submit --after` a finished parent takes an `initial.time` whose snapshot was archived | Reproduced, and no wrong number. The job fails at once, since its parent "has no snapshot at time 0.2" |
