# Footers, shared prefixes and fields' names took nodes past their memory

**How it showed.** An outside test of the lake found all three, and 0.2.0 has them. Files with 150,000 column chunks took a coordinator of 256 MiB to 1 GiB.
Files of a few kB took a worker to 1.5 GiB, by `DELTA_BYTE_ARRAY`, and by lists of structs with long names.

**Cause.** Nothing counted a decoded footer, and 16 were decoded side by side. A batch was sized by what the file holds.

**Fix.** A footer counts as six times its length. A worker reserves that. A coordinator's looks share 96 MiB, and a larger footer is read alone and charged. Names count once for each struct.

For shared prefixes, a first pass decodes their lengths, which begin each page, and finds the heaviest run of 1, 2, 4 and so on values. A batch is as long as keeps those to 4 MiB, and they are reserved (`lake/src/scan/prefixes.rs`).
An average would miss a few thousand long texts among a million short ones, and the longest alone would slow the whole row group.

**What failed.** Sizing batches by the footer's `unencoded_byte_array_data_bytes`: pyarrow counts only the suffixes there.

Counting footers broke queries that had worked. An outside test found that 12 files with footers of 21 MB got `53200` on workers of 512 MiB and 8 threads: the readers failed where they should wait.
A large footer now takes spare memory, or else its attempt's one turn, and its reader holds nothing while it waits (`worker/src/attempt/files/footers.rs`).
A turn lasts while rows wait for their driver, which may itself be waiting for another file, or for a slow client. So one that stands still for 10 s is passed over.
At first the whole worker had one turn, and an outside test made a quick query wait behind three slow ones until its timeout.

**What is left.** The footers of Iceberg's delete files are not counted. For lists, prefixes are reckoned by the average count of items in a row.

**Test.** `tests/test_lake_memory.py`.

**Cost.** Footers of over 1 MiB are decoded fewer at a time, and on a small worker files with footers of over 3 MB are read one at a time by each query. A column in `DELTA_BYTE_ARRAY` is fetched and unpacked twice.
A sum over 3 million such texts took 402, 428 and 444 ms of CPU, where it took 332, 314 and 388 (alternately, on a busy machine).
