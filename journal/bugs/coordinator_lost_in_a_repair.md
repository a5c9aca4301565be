# A coordinator that dies in a repair fails its peer's statements: still open

**How it showed.** It took a catalog of 11 MB on a slow link. An outside test of the catalog found it. 0.2.0 has it too.

**Cause,** by reading. The peer waits longer for a dead rival than its statements wait for progress.

**Test.** None yet.
