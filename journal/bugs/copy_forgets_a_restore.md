# A repeated load stored nothing in the copy of a restored table

**How it showed.** A table was restored, and then copied as the manual says, to give it a key. The repeats of its undone loads succeeded with no rows. An outside test of the operator's tools found it.
A later one found it again where two `RENAME`s, each a commit of its own, swapped the copy in.

**Cause.** A table without a [lineage](../lineage-of-restored-tables.md) counts as holding every load, and a lineage passed to a new table only by guesses from the names in one commit.

**Fix.** Doubts go two ways, neither of which depends on how statements are grouped (`catalog/src/labels/lineage/doubts.rs`).

- *With the rows.* A commit says which tables its statements read to write others, if that tells the catalog anything. So a table knows the restored tables that its rows are from, through any number of copies, views and temporary tables.
  It gets their gaps when it is under a name that they stand for. A table that already has that name and rows of its own is only being mended, unless it takes the whole restored table.
- *With the name,* for rows that travel by a dump. A free name remembers the restored table that had it last, and the next table to take it gets the gaps.
  It is spared only if it has not been written since the restore.

A gap that is passed on says only "nothing tells", which gives `42710`. So a wrong guess can refuse a load, but not double it.
The same knowledge closed the opposite hole: a restored table that was refilled from a safety copy was still "known" to lack its loads, and stored them twice.
It now stays known only while every table that gives it rows was last written before the load, or stems from tables that were made after the restore.

**What failed.**

| Rule | What went wrong |
|---|---|
| Be sure of a table that was empty, or whose commit had locked the old one, and inherit from any table that has had the name | Loads were doubled in five ways: a safety copy is put back just as a copy is made, and names such as `fresh` serve many tables |
| Inherit doubts from the table that the same commit renames, or that was dropped last | Lost loads after separate renames, and refused them in a table that was made anew from a safety copy |
| Spare a table whose first rows are older than the restore | Lost loads if an archive's rows came first and the restored table's next. Old rows do not show that a table has a load |
| Doubt a restored table only for rows from one untouched table with its columns | Doubled loads if the safety copy was trimmed, had one more column, or was read through another table |
| Store a load again in any table that its transaction makes under a restored table's free name | Doubled it if that transaction also brought a safety copy back. That now gets `42710` |
| Spare a table that began as a whole copy of its namesake, for the loads before that copy | Lost a load from between the copy's read and its commit, and one that its transaction deleted. It was undone: a table that is made anew from a safety copy gets a false `42710` again, and has a test that is expected to fail |
| Refuse a reload whose new table takes rows from any table | Refused a job that adds fixed rows. Only tables that were written since the load count |
| Forget a name's last holder when any table gives the name up | A large `CREATE TABLE AS` replaces its table within its commit, and so got no doubts. Only the table that takes the name clears it |
| On paper: every restore taints its name for ever | Sound, but a look at a table that was restored aside would make `RESUME` refuse after each later copy |
| On paper: follow only the rows | Misses a dump |

**What is left.** Rows that are dumped from a table that was restored *aside*, and loaded in its source's place, look like any other new rows. So do those that a client puts back into a restored table.
Take two histories with the same requests: a load under `monday`, a restore aside, a `SELECT` of that table, `TRUNCATE`, a `COPY`, and `monday` again. In one the `COPY` has the restored rows. In the other it has Tuesday's full export,
which holds Monday's rows, and the look at the restored table was only a look. The repeat must store rows in the first and none in the second, and the catalog sees no difference. So no answer is right for both.
A refusal of both is possible, and was not built: every job that refills its table would then get `42710` for its repeats, for as long as anyone keeps a restored table beside it.
A transaction that both puts rows back into a restored table and repeats their load doubles them, and has a test that is expected to fail: it looks like a load that is joined with other tables on its way. So does one that makes the table anew from a safety copy through a temporary table.
A `DELETE` never undoes a label, also if a restored table chose its rows.
So a table that `DELETE` empties, and that is refilled from its restored twin by anything but an `INSERT` of all rows, skips the repeats. The catalog's count of rows includes deleted ones, and does not tell that it was empty. That too is expected to fail.

Two false refusals came with this fix, and are expected to fail too: after a mend that happens to take every restored row, and after a refill from a later copy whose layout was changed or fitted. Each is the price of a case that lost or doubled rows.

**Test.** `tests/test_loads_and_copies.py`: nine ways to copy, and random walks against a model. 150 seeds of each kind passed. Ten of the 16 walks that are kept failed before. The dump of a table that was restored aside is expected to fail.

**Cost.** None until something is restored. After that, the first `INSERT ... SELECT` into an empty table is committed by itself, not in a group, and the catalog keeps a few bytes for that table.
