# A stranger chose the replicas of another's table

**How it showed.** A temporary table founded a `colocate_with` group with one replica and one bucket. The admin's next table of that
group got those, with no notice.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A table took whatever it did not name from any group of that name.

**Fix.** A group that a temporary table founds is its session's own. A table takes its replicas from a group only if its creator owns a
table there: otherwise they must match what it names, or the default. If it takes its buckets from another owner's table, there is a
notice.

**Test.** `test_no_role_chooses_the_replicas_of_anothers_table` in `tests/test_shared_by_roles.py`.

**Cost.** To join another owner's group that has not three replicas, name their number.
