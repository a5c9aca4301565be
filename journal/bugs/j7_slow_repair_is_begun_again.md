# A slow repair was begun again and again, and statements failed meanwhile

**How it showed.** With a catalog of 11 MB on slow links, one restart of a keeper gave `58000` for minutes. On faster links, planned restarts still failed statements. An outside test of the keepers found both in 0.2.0.

| Cause | Fix |
|---|---|
| A coordinator waited at most 21 s for another's repair, and then outbid it | A repair that is copying says so in the store four times a second, and each note begins the wait anew |
| Two callers could queue to seat one keeper. The second ran a whole repair for nothing | It gives up if the ballot has changed |
| Each look at a keeper that was still receiving sent it another checkpoint | A look waits for the copy that is on its way (`catalog/src/copies.rs`) |
| Such a keeper counted as failing, and was replaced | Its first answer counts |
| Statements gave up after 4 or 8 s, and a copy after 60 s | They wait while a repair is copying, and a failed repair ends that. A copy may take five minutes |

**What failed.** We designed, and did not build, a repair that sends no checkpoint to a keeper that has the chain. It changes the kept log's format, and a new keeper needs all of the above anyway.

**Test.** `test_statements_wait_for_a_slow_copy_of_the_catalog_that_is_made_once`.

**Cost.** One more read of the store for each try at a repair, and the key `progress`, which earlier releases pass over.

**What is left.** With two coordinators on a full link, the second repeated a repair that had just ended in 3 of 12 runs, and statements waited for that too. Its calls to the keepers
probably time out behind the first one's last copies. Two fixes were tried, and taken out again:

- Giving up a repair if another has ended during its survey, and noting progress while copies trail. It still showed in 5 of 20 runs.
- Putting off every repair while such notes change. It showed in 2 of 20, and a third run got `58000`.

Of 20 runs at once without either, 6 repeated the repair and 4 gave a statement `58000`. The test's case with etcd is marked as a known race, for those two outcomes.
