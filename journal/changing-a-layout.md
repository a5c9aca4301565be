# Changing a table's layout

## The problem

A table's buckets, bucket key, sort order and replicas were fixed at `CREATE TABLE`. The manual's way round was to copy the table under a `LOCK`,
drop it and rename the copy. A trial migration showed what that loses, without any error:

- In a `version_by` table, **a deleted row came back** with the next late upsert. The table remembers deleted keys in *markers*, which no query can read, so `INSERT ... SELECT` left them behind.
- Grants and indexes went with the old table, so its readers got `42501`. Views had to be dropped and made again.

## What takes the old table's place

| Option | For | Against |
|---|---|---|
| Keep the table's id, and give it a layout number | No name or grant moves | Every replica key, staged segment, head, partial and cached plan would need the number, and one that lacked it would mix two layouts silently. Workers would hold two bucket maps for one id while old queries run |
| **A new id, swapped in as `TRUNCATE` does** | An id means one layout for ever. Nothing new is stored | The table's oid changes, and the next backup copies it whole |

The second was chosen. Rows are prepared, staged and committed by table id, so the layout is a premise of every commit by construction: a commit for the
old id finds its table replaced, and gets `40001`. The other direction is `Edit::Unchanged`, which the log itself checks. The definition is cloned, so whatever a
table gains later is kept without anybody remembering to copy it. Grants are copied when the commit is applied, so a `GRANT` during the copy is kept too.

One trap: a `TRUNCATE` that is a statement by itself drops its `Premise::Unwritten`, since it may as well come after the rows that were written meanwhile. A copy must not,
which is why the lock is an edit and not that premise.

## How the rows are read

| Option | Against |
|---|---|
| `INSERT ... SELECT *` | It cannot see markers. Values go through their SQL types and back, and a table without a key deletes by the stored bytes, so any respelling would strand a row |
| A backup and a restore | It needs a shared place, and a restore keeps each row in its bucket |
| Pages by position, with no state on the worker | Replicas hold the same rows in different segments, and a merge or a seal changes them between two pages |
| Pages by ranges of a hash | Stateless and resumable anywhere, but each page reads the whole bucket |
| **A cursor on one replica, with a lease** | A worker that is lost in the middle of a bucket cannot be replaced by another |

The cursor was chosen (`protocol/src/readout.rs`). It counts the rows that are left, so a short bucket is an error. A worker that is lost before a bucket's first page costs nothing.
After it, the statement rolls back to a savepoint and fills a new draft, since a load can leave out a whole table but not some of its rows. That wastes a long copy,
and is the first thing to mend when the copy moves to the workers, where an attempt's output is accepted or dropped by itself.

Markers are copied in a pass of their own, before any row. In the other order they would delete a row that SQL inserted later with a lower version. Bucket by bucket would be
right too, but each switch between deletes and rows ends a run, and so makes one more segment in every new bucket.

On a busy host with three workers, 4 million keyed rows of about 50 bytes took 2.15, 2.68 and 1.88 s. `INSERT ... SELECT` into the same layouts, run alternately, took 2.42, 2.79 and 2.02 s.

## Colocated tables

Changing a whole group in one statement would touch tables that the role may not own, and hide a very large copy behind one table's name. Leaving the group silently would turn
its joins into shuffles. So a mismatch is an error, as in `CREATE TABLE`, and `colocate_with` can be set: a transaction moves a group table by table.

## What a new id hid

A review ran 326 changes of layout on a table, among random writes, feeds, DDL and savepoints, beside a twin that kept its layout. The two never differed.
The three faults that it found were all in code that knows a table by its id:

- **`DELETE` and `VACUUM` left a row on a disk.** A purge swept the packs with garbage of the table's present id. The copy that an earlier change had left, or one that was rolled back, has another.
  A first test passed, because both copies lay in one pack; it failed once a worker held only the copy that went. Now a purge sweeps the garbage of all dropped tables too.
  Having the old id owe a purge, as after `TRUNCATE`, was the other way. It misses the drafts of changes that failed, which are common beside writers.
- A writer that the change overtook went on reading the table without its own rows, until its commit failed. Now the read fails.
- A migration that had read the table could drop it, and so lose a later commit, if the table had meanwhile got both a new name and a new id. Reads now follow a table to its successor.

The last two were also true of `TRUNCATE`.

## What making it online needs

The swap and the fencing of old writers stay. `rewrite.rs` would copy at a pinned version without the lock, replay the commits since, and take the lock only for the last of them.
Replaying was a wrong guess: [online-layouts.md](online-layouts.md) has what was built, and changes a group together.
