# After a cluster was put back, each prune removed the newest backup

**How it showed.** The new backup had version 11, and `KEEP 2` kept versions 57 and 107 of the history that was given up.
An outside test of backups found it at c10d57bf.

**Cause.** Backups were ordered by version alone, and such a cluster repeats versions under the same id.

**Fix.** A backup lists the location before it pins its version. If it finds a later version of its own cluster, it begins a new generation, which its name shows. Prunes, restores
and `scripts/read-backup` order by that first. For backups of earlier builds, a prune also keeps whatever is among the newest by time, and says so.

**Rejected.** Ordering by time alone, which one wrong clock upsets. Keeping the newest by both orders alone, since a restore would still take the history that was given up.

**Test.** The first two tests of `tests/test_backup_order.py`.

**Cost.** One listing for each backup. Generations need feature version 7. A backup from a clock that was ahead stays until it is removed by its name, or the time has come.
