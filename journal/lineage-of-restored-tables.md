# Which loads a restored table holds

[One rule](judging-repeats.md) has since replaced this.

**Problem.** A label outlives its rows when a table is restored. The [first fix](bugs/o7_repeated_load_after_a_restore_stores_nothing.md) noted two versions for each restore, and took the commits between them for undone.
Two outside tests found nine holes in it, which lost or doubled loads, or truncated another table.

**Choice.** A restored table has a *lineage*: its gaps among the cluster's labels, which are numbered in the order of their commits (`catalog/src/labels/lineage.rs`).
A gap says that the table lacks those loads, or that nothing tells. A restore takes the gaps of its source up to the snapshot or backup, and adds one from there to the present.
A table that is restored aside gets another when it takes its source's name. So does [one that it has displaced](bugs/loads_that_no_lineage_knows.md), if that comes back, and [a copy](bugs/copy_forgets_a_restore.md) inherits them as doubts, by its rows or by its name. [At first every rename counted](bugs/renames_of_restored_tables.md). A backup has each table's gaps by the places of its own labels, and another cluster matches those to its own. Where nothing tells, a repeat gets `42710`.

**What else was weighed,** on paper:

| Option | Why not |
|---|---|
| Versions in place of labels' numbers | A rename shares its version with other commits, and with its own label. Another cluster's versions mean nothing |
| Tables' ids in each label | A load of no rows has none, and ids differ in another cluster |
| Labels as a part of each table | A job that drops its table and makes it anew would run twice |
| Reloading a part of `RESUME` under its old label | Its files are often mended before they are loaded again |

**Cost.** Feature version 7: a few gaps for each restore in the catalog and in backups. Each commit of DDL compares the names of the restored tables. A load into a table that was never restored does one lookup, as before.

**Test.** `tests/test_loads_and_restores.py` takes random loads, snapshots, backups, restores, swaps and changes of layout, and then repeats every load. Seven of its ten walks failed before.
