# RESUME loaded a file again under a hard link

**How it showed.** The manual admitted it. Two links of either kind that were both new were loaded twice as well.

**Cause.** Files were compared by their real paths, and only with those that were listed.

**Fix.** They are compared by device and inode, with each other too. The load is refused and the link is not skipped, since some stores link equal files to one copy, and then both are meant.

**Test.** `test_resume_loads_no_file_under_two_names` in `tests/test_repeated_loads.py`.

**Cost.** One `stat` for each new local file.
