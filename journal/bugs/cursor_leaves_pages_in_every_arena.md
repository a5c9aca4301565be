# A coordinator grew by most of a result that only passed through it

**How it showed.** A cursor over 200 MB took a new coordinator of 32 threads up by 130 to 160 MiB. Its test allows 100, and passed only because earlier tests had left freed pages behind.

**Cause.** About 55 MiB were in use. Each page of rows is decoded on whichever thread is free, and stayed for 10 s in that thread's arena, where no other thread could use it.

**Fix.** A coordinator takes all blocks of 128 KiB to 8 MiB from one arena (`berth/src/allocator.rs`). Workers are as before.

**Test.** `test_a_cursor_holds_little_of_a_large_result` in `clients/test_stopping.py`, when it is run alone.

**Cost.** A coordinator's threads share that arena's locks for such blocks. We have not measured that.

**What failed.** Four arenas still gave 116 MiB, and a decay of 1 s gave 145.
