# One killed backup blocked every prune

**How it showed.** Each prune of the folder got `53000`, and pruning that backup by its name changed nothing.
An outside test of the fixes to backups and exports found it.

**Cause.** [Berth's own listing](read_error_hides_a_backup.md) showed the library's temporary files, such as `alive#1`, which the library's listing had hidden. No release had this.

**Fix.** The listing leaves them out, and a prune removes them with their backup.

**Test.** `test_a_file_that_a_crash_left_half_written_goes_with_its_backup` in `tests/test_backup_order.py`.

**Cost.** None.
