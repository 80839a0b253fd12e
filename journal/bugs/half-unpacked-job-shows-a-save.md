# A job that was being unpacked showed a save that it lacked

**Who found it.** A model that checked a record of clients' requests against the promises.

**How it showed.** After `unpack --part 1/2`, `status` had a `saved_step` and a snapshot, and warned that every coordinator had lost
the job's case.

**Cause.** Its rows count as saved once they arrive, so that the leader can let go of them, and its datasets are all kept until the
end. A count of no workers marks both such a job and, since the fixes for damaged records, one whose case is lost.

**Fix.** `lacks_parts` tells the two apart. Such a job shows no save and no snapshot, and says that its unpacking has not finished.

**Test.** `test_an_unpacked_job_goes_on_with_the_bits_of_an_unbroken_run[each part alone]`.

**Cost.** None.
