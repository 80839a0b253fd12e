# A frozen writer to S3 landed its last request

**Found by.** The model that fixed [the rest of its upload](frozen-s3-export-overwrites-its-successors-field.md).

**How it showed.** With a request held up in a proxy, step 1's `final.h5` replaced step 2's after the successor had exited 0.

**Cause.** Only the writer checked its turn, and before the request.

**Fix.** The writer lists the file, then checks its turn, then sends `If-Match` or `If-None-Match`. Amazon's guide and SDK
reference give these for a PUT and for the completion of an upload. SeaweedFS 4.18 answered 412 to both, and to a DELETE. The
rightful writer lists again and repeats.

**What lost, and what remains.** A condition cannot stop a file that the successor never writes, nor a change of one that it
writes again with the old bytes. So each export declares its new files and its choices, and a successor from another folder is
refused in those two cases. Undoing a late write could remove an equal file of the successor. A server that ignores or refuses
conditions is as before.

**Test.** `a_frozen_writers_last_request_leaves_its_successors_file` and the two after it, and
`S3Answers.AServerThatKnowsNoConditionsStillTakesAGuardedWrite`.

**Cost.** One listing for each file, and that refusal.

**Later.** A model that tested this found that a reboot made the export's own folder count as another, since its mark had the boot's
id. It now has the host's name (`an_export_is_repeated_with_fewer_files_after_a_reboot`). It also found what stays open: a proxy holds a
killed export's request, the export is repeated from the same folder without that file, and the request then lands
(`a_killed_exports_late_field`). Only refusing every such repeat would stop that, and the manual allows them.

These were weighed for that, by reading Amazon's guide to multipart uploads. None was built.

| Option | Why not |
| --- | --- |
| Send every file in parts, and have the repeat abort the uploads that it lists | Listing needs `s3:ListBucketMultipartUploads` on the whole bucket, and aborting another's upload `s3:AbortMultipartUpload`. Under KMS, parts also need `kms:Decrypt`. The manual asks only for put, get, list and delete under the prefix, so keys that work today would fail |
| The same, with each upload's id recorded under the prefix | No listing, but a small file then takes four writes for one, in every ordinary export. The guide also says that a completion may report success and leave no object, if a deletion came after the upload began |
| The repeat writes an empty file of that name, which fails the late `If-None-Match` | It must stay for ever, and is a `final.h5` that does not open |
| The repeat waits, and then removes what has landed | A proxy may hold a request for any time |

A server without conditions has no way to stop a request that has been sent. `a_server_without_conditions` is expected to fail, with one that refuses them.

**Since 0.6.0,** the lock and the conditions are gone, and both tests pass: [a name has one content](../one-content-for-a-name.md).
