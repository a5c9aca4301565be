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

**With two coordinators** that was not enough. Of 20 runs at once, 6 repeated the repair and 4 gave a statement `58000`. Two guesses failed: giving a repair up if another had ended
during its survey (5 of 20 still failed), and putting repairs off while notes changed (3 of 20). A log of every copy then showed several causes.

| Cause | Fix |
|---|---|
| On the full link, keepers missed one question of the second coordinator, which then began a ballot | A repair ends after its survey if nothing is amiss (`Repair::is_needless`, and `slow_keepers.rs` in the simulation) |
| Notes stopped with the repair, while copies to the last two keepers still filled the link. They were read only at a try at a repair | They go on while those copies do, and each renewal of a lease carries them (`catalog/src/log/progress.rs`) |
| Both coordinators began within 0.3 s. The second had met no promise yet, so it outbid the first | A claim leaves another's unfinished claim alone for 2 s, and for as long as notes change |
| The statements of the coordinator that was outbid failed at once | They wait for the winner |

With the first two fixes, 3 of 50 runs failed. With all, none of 80 failed in this way. One of those, with 40 clusters starting at once, lost etcd itself before the fault.
Its log showed each chunk of 512 KiB written four times, so a large request to etcd is now repeated less often.

**What those fixes broke.** A read whose time ran out just as the keepers came back got `58000`, since its repair was needless. It now reads once more. And a coordinator whose repairs kept
ending in a question to the operator never left another its turn to find that out. Repairs that fail now do not begin the wait anew.

**Cost.** The key `progress`, from feature version 7 on. Until then a slow repair can be outbid, as in 0.2.0. A coordinator that dies in a repair holds the others up for 2 to 3 s, and not 1 s.
A keeper that dies in a large copy is noticed after 10 s.
