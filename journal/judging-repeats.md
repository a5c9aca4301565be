# Judging a repeated load by what was written

**Problem.** A label outlives its rows when a table is restored. The catalog [inferred what a table holds](lineage-of-restored-tables.md) by following rows through copies and renames.
That took 17 fixes, and still lost loads in silence: a partition that was put back by `INSERT OVERWRITE` passed for a mend, a dump passed for new rows, and a transaction that put rows back doubled them.
Rows can leave the cluster and come back, so no tracing can be whole.

## The rule

| Option | Verdict |
|---|---|
| Trace more: partitions, deletes, a transaction's own tables | No. It cannot see a dump |
| Skip only if the name still leads to the id that took the load, and refuse all else | Least code. But it gives up the replay after a restore, and `DELETE` with a refill still loses loads |
| Judge every repeat by what was written since | No names to keep. But a retry after `40003` would be refused on any table that SQL also updates |
| **The same, for the labels that are newer than the source of a restore of their table or its name** | Chosen. It needs no knowledge of any statement, and a write can only take knowledge away |

A label records the ids that it wrote. A table records its earlier ids, when SQL last removed rows, and where it went back to. A snapshot needs the table as it was, so the last removal before each snapshot is kept too.

- **Time is a version, with its cluster.** The lineage had rejected versions, since commits share one. But those share no bucket, so none removes another's rows, and ids make renames harmless.
  A backup's labels keep their own cluster's versions, so nothing is renumbered. A history that the cluster has left counts as another cluster's.
- **`RESUME` has one exception.** Each run repeats its whole list, so under the plain rule every `DELETE` in a table that was ever restored would stop the next run, for good.
  A `DELETE` is therefore passed over for parts that were loaded after the last restore. At first that held while no restored table stood beside theirs, which was tracing again: a copy of a dropped one lost a load.
  Refusing only if SQL has also added rows misses `DELETE ... NOT IN (restored)`, and dropping the exception stops nightly jobs after every restore in place. So a restore under another name ends it, until the owner's `ALLOW LABELS`.
- **A table's labels are those of every name that it has had.** They were found by its earlier ids, which a `TRUNCATE` cleared and which labels from before feature version 8 lack, so a rename hid them from `BACKUP TABLE` and from `RESUME`.
  Keeping the ids would have lasted 64 truncations. A name may also bring a later table's labels, which only causes refusals.
- **A namesake's parts do not count once a part has found the table empty.** They made `RESUME` refuse after a restore, though the table was new. Their ids do not show that it lacks their rows, which a copy or a dump may have brought.
  So a table records the part that found it empty, and the first rows since that were no part's.
- **A single table brings every earlier label that may be its own.** A label from before feature version 8 does not list what it wrote, so only those of `RESUME` came along, lest a repeat be skipped for a table that stayed behind.
  But then a repeat on another cluster was stored twice. Now a label stays behind only if it names one other table, and one that was brought is skipped only for the tables that came in its commit.
- **The release before still traces rows,** and this build had stopped telling it of copies. Until the upgrade ends, each commit that fills a table from others names all that it has read, if any table was ever restored.
  Marking the restored table as unknown was less code, but missed a copy that the old build then renames.
- **A new, empty table truly lacks every load,** and I first meant to store repeats there. But a job that makes its table anew each day would then put yesterday's rows in place of today's on a late retry.
- **Before feature version 8** nothing records removals or ids, and the release before would drop them from its checkpoints. So a repeat is never stored then. It is skipped only if its table is older than the load,
  was never renamed, and has had no delete. A restore is logged as wholly unknown, which that release refuses too.

**Cost.** More refusals: staged loads, jobs that swap tables, and repeats after a mend. A new label gets past each.

## A mended list

A user mends a `RESUME` list by leaving rows without a time. Nothing said when that word was given, so any later write to the list, even another table's load, passed for it, and it outlasted restores and refills. An outside test lost or doubled files in four ways.

| Option | Verdict |
|---|---|
| Note when SQL last wrote to the list | Not enough alone: a nightly `DELETE` of archived files' rows would renew every word. It is kept for the time until the next run |
| Label the word by a digest of its rows, and leave them as they are | A user who checks again, and finds the same, could not say so |
| **The next run gives those rows a time and a label** | Chosen. They are then a part like any other, but that no table is ever known to lack it |

A run also judged its files once, and then found its table and its list by name for each part. A restore in between doubled files. Each part's commit now needs the same two tables, or other layouts of them.

## A day of labels

A role's last 10,000 lasted under three hours at a commit a second. The queue was searched whole, and copied whole by each commit, so it could not just be made longer.

| Option | Verdict |
|---|---|
| A persistent map | On paper over 50 bytes a label in a checkpoint, over 100 in a manifest, and a rebuild at each start |
| A system table on the workers | The catalog stays small. But every labelled commit would write a second table, and a refusal could not be decided in the log |
| 64 bits of each name | A collision skips a load, about once in 70,000 years at ten a second. Two more bytes make that negligible |
| **Packed, sorted chunks of 2,048, stored as they lie** | Chosen |

| Labels | In a checkpoint, and in memory | In a backup's manifest |
|---|---|---|
| Each | 22 bytes. The unit test holds 864,000 to under 23 each | 29.5 bytes, measured with 4,000. The rows below are worked out from these |
| 25 hours at one a second | 2 MB | 2.7 MB |
| A day at ten a second | 19 MB | 25 MB |

A commit copies one chunk of at most 45 kB, where it copied a queue of up to 480 kB. A lookup searches about 420 chunks by halves.
A checkpoint comes one change later for each kB of labels, so at 19 MB it is written every 19,000 commits and not every 1,000: about 1 kB for each commit, where it would have been 19 kB.
Not measured: how long a keeper's repair takes with a full day of labels.

At first only the count was bounded. A cluster with a commit a second would then have carried the full million after eleven days, so labels also go by age, on the clock that the workers agree on.

## Another role

Labels stay each role's own, so that none can block another's. The record also has 48 bits of a digest of the rows, and another role is refused only if label, tables and rows all agree.
The columns' summaries, which each commit has anyway, would have covered loads from files for free. But they take in defaults such as `now()`, and a short text has only about ten bits in them.
So rows are hashed: a client's as they are decoded, and those of files by the node that converts them, whose receipt has the sum. Only accepted attempts' receipts count, and only labelled loads pay.
At first files counted by their addresses and versions, so the same rows by another route were stored again. To refuse whenever the routes differ would have let a role block a load by its label alone.

The digest then took the columns that a statement names, and one without a list names all. So `now()` went in after all if a file lacked its column, and the repeat was stored.
Asking the files for their columns would not do: each file, and each line of JSON, may lack others.
Next the table decided: a column counted unless its default was no literal. That failed both ways. A changed default changed the digest, so a repeat was stored, and loads that differed only in an uncounted column were refused.

Now the digest is of the values that were sent, before defaults, and of whether a row is a delete. A NULL counts as not sent.
A scan of files already says which rows have a value of their own, so a labelled load's query carries those booleans to the conversion, and is hashed there.
`berth load` fills in the defaults that lines of JSON lack, and marks them (`FILLED`). A COPY for each set of keys would have needed no option, but loses the order of upserts, or else takes a statement for each line.

A value's hash was mixed with its column's position, so a copy of the table that closed the gap of a dropped column hid the repeat. By name, a rename would have. Now the digest does not say which column has which value, and has floats as `REAL`.
Both can only refuse more, and only for a role that sends another's label and values.

## A single table's restore

A label from before the upgrade names only the tables that were loaded under it. We left it behind if that was one other table, and so a staged job, which loads one table and inserts into the restored one, was stored twice.
Now all come along but those of parts. The price is `42710` for the repeat of another table's load on the new cluster, unless that table is empty and so surely lacks it.
That first opened a worse hole: the new cluster's own backups did not say that its other tables lack those loads, so after a second restore one was skipped in silence. A backup now has a gap for every label that was brought and is not surely held.
And all tables of one commit count as holding what it brings, so restores of different ages may not share a transaction with such labels.

## After an accepted loss

A listed table may have rows whose labels are gone, so no label is known to be new. It refuses them all until `ALTER TABLE ... ALLOW LABELS`.
That is stored as a label of a reserved role, which needs no new format and so works during an upgrade.

**Test.** `tests/test_repeats_model.py` holds random loads, restores and SQL to the manual. On 0.2.1, 14 of its 16 walks lose or double a load, or skip one that the rule refuses.
