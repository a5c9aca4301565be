# A repeated load stored nothing in the copy of a restored table

**How it showed.** A table was restored, and then copied as the manual says, to give it a key. The repeats of its undone loads succeeded with no rows. An outside test of the operator's tools found it.
A later one found it again where two `RENAME`s, each a commit of its own, swapped the copy in.

**Cause.** A table without a [lineage](../lineage-of-restored-tables.md) counts as holding every load, and a lineage passed to a new table only by guesses from the names in one commit.

**Fix.** Doubts go two ways, neither of which depends on how statements are grouped (`catalog/src/labels/lineage/doubts.rs`).

- *With the rows.* A commit says which tables its statements read to write others, if that tells the catalog anything. So a table knows the restored tables that its rows are from, through any number of copies, views and temporary tables.
  It gets their gaps when it is under a name that they stand for. A table that already has that name and rows of its own is only being mended, unless it takes the whole restored table.
- *With the name,* for rows that travel by a dump. A free name remembers the restored table that had it last, and the next table to take it gets the gaps.
  It is spared only if its rows are known to be older than the restore: it has not been written since, or began as a copy of a table that had not.

A gap that is passed on says only "nothing tells", which gives `42710`. So a wrong guess can refuse a load, but not double it.
The same knowledge closed the opposite hole: a restored table that was refilled from a safety copy was still "known" to lack its loads, and stored them twice.

**What failed.**

| Rule | What went wrong |
|---|---|
| Be sure of a table that was empty, or whose commit had locked the old one, and inherit from any table that has had the name | Loads were doubled in five ways: a safety copy is put back just as a copy is made, and names such as `fresh` serve many tables |
| Inherit doubts from the table that the same commit renames, or that was dropped last | Lost loads after separate renames, and refused them in a table that was made anew from a safety copy |
| On paper: every restore taints its name for ever | Sound, but a look at a table that was restored aside would make `RESUME` refuse after each later copy |
| On paper: follow only the rows | Misses a dump |

**What is left.** Rows that are dumped from a table that was restored *aside*, and loaded in its source's place, look like any other new rows. So do those that a client puts back into a restored table.
A `DELETE` never undoes a label, also if a restored table chose its rows.

**Test.** `tests/test_loads_and_copies.py`: nine ways to copy, and random walks against a model. 150 seeds of each kind passed. Ten of the 16 walks that are kept failed before.

**Cost.** None until something is restored. After that, the first `INSERT ... SELECT` into an empty table is committed by itself, not in a group, and the catalog keeps a few bytes for that table.
