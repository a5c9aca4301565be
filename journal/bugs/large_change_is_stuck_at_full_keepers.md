# A large change that full keepers could not take held up everything

**How it showed.** Two of three keepers' disks filled up, and a table of a megabyte was defined. Its outcome was unknown. No `DROP` could follow it, and an embedded catalog's coordinator could not restart. It was a known issue.

**Cause.** A keeper sets 256 KiB aside, and finds out that its disk is full only when its log must grow. By then the entry was in the store. With small changes alone, restarts and a power cut worked.

**Fix.** Before an entry of over 128 KiB goes to the store, the keepers are asked to set room aside for it (`catalog/src/publisher/full_disks.rs`). If too few can, it gets `53100`.

**Test.** `test_a_large_change_that_full_keepers_refuse_holds_up_no_drop_and_no_restart`. The simulation has no sizes.

**Cost.** One round trip for such an entry. The call is new, from feature version 7 on, as is a keeper's word of its room.
