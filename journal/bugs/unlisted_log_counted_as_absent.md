# A log that might not be listed counted as absent

**Found by** a reproduction from outside, of a limit that the manual stated.

**How it showed.** A role that was granted one partition's folder of a stream of Spark also got the files of failed batches, and so doubled rows.

**Cause.** The log was listed with the role's grants, and any refusal counted as no log.

**Fix.** The cluster reads the log for itself, whatever the role may read, and quotes none of it. A refusal by the file system fails the statement. That of a folder `metadata` does so only if a file's name has a UUID: at first, anybody's private folder of that name blocked all files below its parent.
So does one by S3, for the folders that the files point to: if a file's name has a UUID, as those of Spark, Delta Lake, Iceberg and Hudi do, its table's log would be above its partitions' folders, and above those that Iceberg names by a hash's bits.

**Also weighed.** Failing on every refusal of S3 closes each place whose keys may list only its own prefix, which is the usual policy. Hudi's partitions may have any names, so they are known by the mark in each. Keys that reach only one of Delta Lake's or Iceberg's random prefixes would still miss the table.

**Test.** `test_a_streams_log_counts_for_a_role_that_has_only_one_partition` in `tests/test_lake_rights.py`, and `test_a_log_that_s3_does_not_show_matters_if_the_files_point_to_it` in `tests/test_s3_replies.py`. The private folder is in `tests/test_load_guesses.py`.

**Cost.** Keys that reach only one partition of Spark's files get `42501`.
