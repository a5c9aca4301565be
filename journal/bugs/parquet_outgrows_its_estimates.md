# Footers, shared prefixes and fields' names took nodes past their memory

**How it showed.** An outside test of the lake found all three, and 0.2.0 has them. Files with 150,000 column chunks took a coordinator of 256 MiB to 1 GiB.
Files of a few kB took a worker to 1.5 GiB, by `DELTA_BYTE_ARRAY`, and by lists of structs with long names.

**Cause.** Nothing counted a decoded footer, and 16 were decoded side by side. A batch was sized by what the file holds.

**Fix.** A footer counts as six times its length. A worker reserves that. A coordinator's looks share 96 MiB, and a larger footer is read alone and charged. Names count once for each struct.

**What is left.** Shared prefixes. Sizing batches by the footer's `unencoded_byte_array_data_bytes` was built, and failed: pyarrow counts only the suffixes there.
Taking every value for as long as its page would give ordinary files of that encoding batches of a few rows. Only decoding each page's lengths would tell. The footers of Iceberg's delete files are not counted.

**Test.** `tests/test_lake_memory.py`, where the case of prefixes is expected to fail.

**Cost.** Footers of over 1 MiB are decoded fewer at a time.

**What the fix of footers broke.** An outside test found that 12 files with footers of 21 MB now get `53200` on workers of 512 MiB and 8 threads, which used to answer at about 960 MiB. The readers fail where they should wait.
