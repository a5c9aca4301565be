# Beside one idle reader, a feed took the workers' memory

**How it showed.** Beside an idle `REPEATABLE READ` transaction, a worker limited to 192 MiB had 1 GiB after 1,122 commits of 123 keys.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Every head from the watermark on kept its own list of parts, and the blocks of delete bitmaps that its commit had touched. Nothing counted them.

**Fix.** Derived contents are a cache of an eighth of `cache` (`storage/src/budget.rs`). Past that, a replica evicts those that were used longest ago, but for six and
its seals'. An evicted head stays proved, by its links and segments, and whoever reads it derives it again from the nearest head below that is in memory.

**Test.** `faults/test_uncounted_memory.py`. The models of `storage/tests/changes` have a replica with no cache, which evicts all that it may.

**Cost.** A read of an evicted head waits for its derivation. Tables that are only appended to have nothing derived. No format has changed.
