# Open: after a repair that was cut short, an embedded catalog needs half of its keepers to answer

**How it showed.** An outside test killed two of three workers, started one, and killed it again during its repair. Queries got `58000`, though the third had kept running. 0.2.0 answers. Nothing is lost.

**Cause, as read.** In `standing`, any unfinished claim makes `is_last` false, even one that changed no keeper. No repair can finish without a majority.

**Why it is open.** That check keeps a deposed copy from giving stale answers. To relax it takes proof that the unfinished repair gave no keeper another list. Until then, start a second keeper.

**Test.** None: the second kill meets the repair only by timing.
