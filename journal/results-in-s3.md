# Results in S3

HDF5 seeks while it writes, and S3 takes a file only in order.

| Option | Verdict |
| --- | --- |
| An HDF5 driver over a multipart upload | Not built. Parts are at least 5 MB, and a field is written by pencils, so most parts would be open at once |
| Keep a local folder, and mirror it | Not built. Records could grow as they do on a disk, but the archive would need room for them all. Two archives with different mirrors would overwrite each other's only copy |
| Make each file locally, send it, and remove it | Built |

So an archive's records come in batches, each in a folder named by its saves, and no batch depends on another. A folder sets an earlier export's files aside, and
S3 cannot, so [a prefix takes one export](one-content-for-a-name.md).

A test changed three bytes of each file on its way. I expected a refusal, as the body's SHA-256 is signed. SeaweedFS stored the damaged files, and the archive
then deleted the cluster's sound ones. Every body now has a `Content-MD5` too, which that server does check. Kept copies share the client, so they pay for the
second digest as well; that was not timed.
