# Tables that a loss had created

**The problem.** A change of layout, or dbt's copy, drop and rename, moves a table's rows to a new id. If an operator gave that change up after the workers had collected the old id,
the workers took the new one for dropped, and deleted the only copy of rows that were confirmed long before. We saw it by asking what [adoption](merged-losses.md) leaves out.

| Option | Why not, or why |
|---|---|
| Put the rows back under the old name | Not built. No worker's disk says which table a copy replaced, or that it is a copy |
| Store each definition on the workers | Not built. It is a new format, does nothing for tables that exist, and is what the keepers' logs were, which are gone in this case |
| Keep the files, and offer a tool | Not built. The tool would need its own scans, deletes and repair |
| **Enter each such table in `lost_and_found`** | One change in the log. Queries, repair, rights and `DROP` then work as ever |

## Choices within it

- **Keeping does not wait for finding.** The era's first version has the range of ids that it skipped. Workers keep all in it until the catalog says that one was found and then dropped.
- **The bucket key is a hidden column.** A guessed key would prune and join wrongly. A delete would go to the wrong bucket too, so the table is read-only.
- **The name says `maybe_partial`.** Workers have nothing of an empty bucket and do not know how many there were, so nothing can prove a table whole. The old table's count is only a hint, since lost commits changed it.
  What can be known is used: every member must answer first, a damaged head is entered and gives an error, and a worker that comes later adds what it has.
- **The highest link counts, and not the watermark.** We first meant to take compacted heads alone, as adoption does. But a bucket with one commit is never compacted, and that is just what a copy is.
  So a commit that never won may show. One in doubt that deletes rows is passed over.
- **Only names are taken from an older table.** A wrong match of `JSON` or `UUID` would make text unreadable.

## The last copy of a moved bucket

It stayed only while a coordinator asked about it every 90 s. None asks about a table in the recycle bin, and the sweep after a purge dropped such a copy regardless.
Now a loss marks every kept table *unsettled*, and workers drop none of its copies until all members have said that they lack none of its heads. Meanwhile read replicas and sweeps wait.

## What it does not do

An era skips 262,144 table ids. If the lost changes took more, the later ones are not searched for, and are given again. Found tables are never sealed, so their deleted rows stay on disk until they are dropped.
