# The test of hedged writes failed by chance

**How it showed.** In one whole run of CI, `test_what_hedges_staged_goes_after_the_commit` found 18 segments made with hedges, and 19 without.

**Cause.** The test was wrong. Its set-up needs losing attempts to stage something, but they may all be stopped first, as they should be. A write's own count of segments also varies with its memory.

**Fix.** It repeats its round, up to ten times, until hedges have made more. Every round must give the exact rows and free its segments.

**Test.** The same test.

**Cost.** None.
