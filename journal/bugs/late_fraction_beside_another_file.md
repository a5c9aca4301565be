# A file with a late fraction is refused beside another

**How it showed.** A column had 0 for 20 MB, and then `1,5`. Beside a second file the load got `22P04`.
An outside test of the fixes found it. 0.2.0 was right.

**Cause.** With no evidence in the files' starts, the column was fixed as having no decimal commas.

**Fix.** Each file searches itself when a value is in doubt. See [Reading files together](../one-reading.md).

**Elsewhere.** A second outside test found that files which all show their commas late still refused `1.250`, since each might have taken it for a fraction. Such files are now searched for a first mark. Those with commas between their fields were at first left out, to spare loads of whole numbers into a `NUMERIC`, and so were still refused.

**Test.** `tests/test_files_beside_others.py` and `tests/test_mixed_files.py`. For a first comma past 256 MiB,
`test_files_that_all_show_their_commas_very_late_are_read` in `tests/test_open_files.py` is expected to fail.

**Cost.** A worker may read such a file twice. A coordinator reads up to 256 MiB of files whose fractions are all whole.
