# A new table is a draft until its commit

## The problem

At 5970c6f `CREATE TABLE` took effect at once, because rows can only be staged for a table that the catalog knows: workers
delete what they are not assigned, and a load needs a bucket map. A `CREATE` that needed the name of a table that its
transaction had dropped therefore dropped that table at once too. We had written this down as a difference from PostgreSQL.

A check from outside showed that it was a way to lose data. `BEGIN; DROP TABLE t; CREATE TABLE t ...; ROLLBACK` destroyed `t`,
and so did a failing `to_sql(if_exists="replace")` in pandas. During a refresh that succeeded, 90 of 262 readers got a count of 0.

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not, or why |
|---|---|
| Keep the rows on the coordinator, and create the table at `COMMIT` | A load can be larger than its memory and its disk |
| Choose the id and the bucket map in the session, and tell the catalog only at `COMMIT` | Ids come in order, and workers take an unknown id below the next for a dropped table. The keeper would not see the map, and could remove a worker that holds staged rows |
| Create it under a made-up name, and rename at `COMMIT` | Every listing must hide such names, and somebody must find those of dead coordinators |
| Lock the name, as PostgreSQL does | Readers would wait for a load, and locks need deadlock detection across coordinators |
| **A draft: in the catalog with an id and buckets, but not among the names** | Workers, staging and moves treat it as any table, and no reader can find it |

A commit now carries a list of *edits*, which publish drafts and drop tables, in order, in the same swap as its rows. A
transaction sees the snapshot with its own edits laid over it, so the planner and `pg_catalog` needed no notion of a draft.
Cached plans were already checked by table id. A savepoint is a length of that list. A rename or a view is one more kind of edit.

A draft belongs to a commit id that its transaction keeps open. The fence that aborts staged rows after a rollback, and the
retirement of a dead coordinator's writer, thereby drop drafts too, in the fold. There is no cleaner that could be late or die.

The price is that a lone `CREATE TABLE` is two changes in the catalog and a fence, where it was one. And without locks, two
`CREATE TABLE IF NOT EXISTS` that overlap can now end with `42P07` for one, where before the second was skipped. An open
transaction that has created a table also holds its coordinator's fence back, as a load does, so workers collect garbage later.

## Colocation

A group's name could not simply be given at `COMMIT`: loaders that create a group's first tables side by side would each make a
group, and all but one would fail. So a draft joins a group that has only drafts. Our first rule, on paper, joined any such group
that the statement's options allowed. But the draft of a transaction that has rolled back lingers until the next fence, and would
have passed its `replicas = 1` on to a table that asked for the default. It now joins only a group that is just like the one
that it would have made.

## Savepoints

A load's segments mix all of a bucket's rows and are numbered without gaps, so rows cannot be taken back once staged. Two cases need
no such thing. The first MiB of a transaction is kept on the coordinator, so a savepoint within it starts afresh from there. And
rows for a draft that was made after the savepoint are simply committed to a draft that nobody publishes. The rest is refused.

## Cancelling a commit

A commit ignored its timeout, because an error promises that nothing was committed, and dropping a future midway cannot promise
that. With two hung disks it waited for 120 s. But the outcome is only in doubt while the swap is on its way, and the commit's
state machine knows when that is. At any other time it can be abandoned, and the fence cleans up.

Small commits of several sessions share their segments, so one session cannot leave alone. Its interrupt aborts the shared commit,
and the others commit anew without it. Such a group only shrinks, so impatient newcomers cannot starve it.
