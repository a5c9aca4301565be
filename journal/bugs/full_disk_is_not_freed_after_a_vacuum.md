# A full disk was once not freed after `DELETE` and `VACUUM`: open

**How it showed.** In one run of CI, `test_deleting_rows_frees_disks_that_a_load_has_filled[1]` failed. A load had filled three disks of 48 MiB with one bucket, and two thirds of its rows were deleted.
`VACUUM` returned, and 60 s later at least one worker still had under 28 MiB free. No node logged an error.

**Cause.** Unknown. The disks had gone with the test. One guess is a replica that had no room to copy the new seal, since `VACUUM` waits only until it is published.

**What was tried.** The same steps ran 40 times on f4fa19e0 and 40 times on 491500ee, all at once, to catch the disks' contents. None failed.

**Test.** The one that failed, unchanged. It fails only by chance, so it is not marked.
