# An upload lapsed while a repeated part read what it had sent

**Found by.** A model that read the code of `submit --part`.

**What happened.** A part that is run again first reads all its stored slabs from the file, to see that they are unchanged. It told the
leader nothing meanwhile, and the leader drops an upload that is idle for ten minutes. At 200 MB/s that is 120 GB. So with a larger
part, every other part would have had to be sent again, though the failed one was repeated in time.

**The fix.** That reading now renews the upload each minute, as the check of the values did.

**The test.** `test_a_repeated_part_keeps_the_upload_open_while_it_reads_what_it_sent` stalls the file until the upload is renewed. It
does not wait out the ten minutes.
