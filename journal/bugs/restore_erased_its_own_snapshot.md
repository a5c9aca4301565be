# A restore erased the snapshot that it read

**Found by** a test of the recovery pages on tight disks, from outside.

**How it showed.** With less than twice the table free, an open restore made the automatic snapshot give way. Its commit then got `40001`, and the next try `72000`: the rows were gone.

**Cause.** Automatic snapshots may take as much as is free, and the restore's staged rows took that away.

**Fix.** A coordinator tells all others, before a restore writes and then twice a second, which tables its transactions restore, and from which snapshots. Those tables do not give way, nor those snapshots expire, until two minutes after the last word, which outlasts the staged rows of a failed restore or a dead coordinator. A purge still erases them.
Leaving staged rows out of the measure would have kept every snapshot from giving way to a large load.
The first fix spared all tables of the snapshot. A tester found that a restore which needed the room of another then got `53100` at every try.

**Test.** `test_an_automatic_snapshot_does_not_give_way_to_a_restore_from_itself` and the next, in `tests/faults/test_snapshots_under_faults.py`.

**Cost.** A restore or a load may get `53100` where the snapshot would have gone. There is one new call, sent from feature version 9. Before that, or while the leading coordinator cannot be reached, only restores through the leader are spared.
