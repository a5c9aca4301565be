# If the member that was left had missed an override, no spare counted, and the catalog never opened again

**How it showed.** A member was down through one override, and the only one left at the next. Every statement got `58000`, and neither another override nor a restart helped. A tester of [the spares](spares_on_workers.md) found it.

**Cause.** An era's number comes from etcd's tip, so it was used twice, and only spares of an earlier era counted. Then the leader wrote a checkpoint from its memory, of a version that was not in that log.

**Fix.** A spare counts if it has reached a higher version than the era goes on from, whatever its own era (`catalog/src/eras.rs`). A running coordinator whose era etcd has missed begins one past both (`Log::outbid_era`),
and an era is settled only once every session is at its very version. A checkpoint is guarded by its version's entry in the log.

**Test.** `test_spares_count_though_the_member_that_is_left_has_missed_an_override` in `test_lost_disks.py`, and `no_checkpoint_is_written_of_a_version_that_the_log_has_lost` in `catalog/tests/stores.rs`.

**Cost.** One more read for each checkpoint. No format changed.

**What failed.** Nothing. Ordering eras by the override's number was not built: that comes from the members' clocks, while workers go by versions.
