# Two prunes at once left no backup

**Found by** reading the code, and reproduced by holding one prune's request to S3.

**How it showed.** `KEEP 1` was paused before it removed the older backup, while another prune removed the newer by its name. Each said that one was kept, and none was.

**Cause.** A prune never looked again at the backups that it counted on.

**Fix.** It first marks all that go as abandoned, and then checks that one of those that stay is not. Of two such prunes, at least one sees the other's mark, and gets `53000`. A prune by name does not report a marked backup as kept. A lock would outlive a killed prune.

**Test.** `tests/test_rival_prunes.py`.

**Cost.** Two more requests. After such a refusal, the marked backups can be restored, and stay until there are newer ones.
