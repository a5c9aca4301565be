# Large pages of Parquet took a worker past its memory

**How it showed.** DuckDB writes pages of up to 100 MB. A file of 78 MiB with 16 such columns took a worker of 320 MiB to 1.6 GiB. An outside test of the lake found it.

**Cause.** Each column was counted as 2 MiB at most.

**Fix.** The size in each page's header is looked at before the decoder gets it. At the first that is over 4 MiB, all headers of the row group are read, the two largest pages of each column are reserved, and the read goes on from the same row.

**What else was weighed.** Reserving whole chunks would refuse large row groups of small pages. Always reading the headers first would cost a request to S3 for each page.

**Test.** `tests/test_lake_memory.py`.

**Cost.** Such a row group's headers are read twice, and it gets `53200` if a page of each needed column does not fit.
