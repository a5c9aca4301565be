# After a repair that was cut short, an embedded catalog needed half of its keepers to answer

**How it showed.** An outside test killed two of three workers, started one, and killed it again during its repair. Queries got `58000`, though the third had kept running. No release had it, and nothing was lost.

**Cause.** One keeper's word [proves that no copy has taken over](K9_deposed_copy_answers_without_keepers.md) only if a copy would have needed that keeper. `standing` doubted that after any unfinished repair, even one that changed no keeper.

**Fix.** Before a repair sends a term, it notes each keeper that has no seat in it. Only those keepers' word stops counting. So it also answers if the repair was about to drop the dead worker.

**Test.** `one_keeper.rs` in the simulation has both repairs, and the stale read that comes of believing an unseated keeper.
`test_an_embedded_catalog_answers_with_one_keeper_after_a_copy_that_was_cut_short` holds the copy up by dropping large packets.

**Cost.** None.
