# A restart undid a repair

**How it showed.** One seed of `damage_and_empty_disks_bring_no_row_back`: a replica that had been repaired lacked its head again after a restart.

**Cause.** A shortcut had a damaged page, and repair brought a peer's plain links in its place. Both stayed in the pack. Replay reads
only segments' summaries, took the shortcut for whole and for the better link, and dropped the others.

**Fix.** When replay meets a link that was written after a better one to the same head, it checks that one's segments in full.

**Test.** `storage/tests/changes/cases.rs`: `a_restart_does_not_bring_back_a_damaged_shortcut_that_repair_has_replaced`.

**Cost.** A start reads those segments.
