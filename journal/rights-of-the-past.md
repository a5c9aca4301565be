# The rights of the past

## The problem

Four leaks stayed open in 0.2.1, after about ten fixes that each closed one path. An outside test of rights found them, and each had a test that was expected to fail.

| What a plain role did | Why it worked |
|---|---|
| Read truncated rows, in an old transaction or by `SET berth.as_of`, once a policy was wider or she had a new grant or group | Old rows were read under today's rights alone. Automatic snapshots are on by default, so any `DELETE` before a `GRANT` leaked for a day |
| Read, in a snapshot, a table that `REASSIGN OWNED` had taken from her | No statement reaches a table that only a snapshot has |
| Read all rows through a view that was restored without its owner | No owner means the admins |
| Made a table with the name that a restored policy waited for | Policies find their tables by name |

They are of two kinds, and each kind now has one rule.

## An earlier form is read under the rights of then and of today

| Option | Why not |
|---|---|
| Today's alone | The leak |
| Those of then alone | A `REVOKE` would bind no snapshot |
| `40001` if the policies differ, as in 0.2.1 | It compared policies' names, so one that was altered passed. It failed readers whom the change did not concern, and a snapshot cannot be tried again |
| Both, for every table | A new grant would open nothing in an open transaction, unlike in PostgreSQL. And snapshots of 0.2.1 would be closed whole |
| **Both, for what has changed since** | Chosen. An unchanged table shows what a new query would |

We had thought that a test forbade this, since it wants a policy that is altered to bind an old transaction. Its row passes both policies.

A change of rows counts, and not only one of the definition. PostgreSQL 15 shows deleted rows to an old transaction under a wider policy, so here Berth is stricter.
An insert counts too, since the catalog does not know whether a commit deleted anything once that is purged.

The two sets of policies cannot be merged into one: each is an `OR` of its permissive policies. So a plan gets both, and the binder joins them with `AND`.
Which tables get the earlier set must not depend on the statement. A plan is made with the rules of all tables that its text may name, and is cached under those of the tables that it reads.
If those could differ, a reader of today could be served a plan with too few rows. So the set is worked out from the version: the changed tables, the views over them, and all that those read.

Our first version leaked: a transaction's own edits are laid over its old version, so a new owner could lift the policies of then.
The second put the grants and policies of then back, and leaked too: a later member made a view in her group's name, which passed for a view of then.
Any list of edits to undo would miss another. So a transaction with edits reads no earlier form at all, once any role has joined a group or been given something.
To refuse on every change of rights would be simpler still, but each `CREATE TABLE` by anybody is one.

**`AND` is sound only for conditions on the row itself.** We had taken "both sets" to show no more than either. An outside test showed three ways in which it does, and we found a fourth:
today's policy over the old rows of its list; a policy of then, or a view, whose deny list today's policies empty; and a view with a `LIMIT` that today's policy moves to a row which it never showed.

| Option | Why not |
|---|---|
| Bind each time's subqueries under that time's policies | Today's policy would still read old rows, and each view would be computed twice and intersected |
| Refuse whenever the policies differ | It closes every snapshot after one `ALTER POLICY`, also where `AND` is sound |
| **Refuse if they differ, and a policy reads a table or a hiding view relates its rows** | Chosen. With the same policies, the statement shows just what it showed then |

**`SET ROLE`.** The membership of then was asked in the check of a plan, and not in the listings of `pg_catalog`. Who has set a role is now part of the principal, so no rights are found without asking it.

**Where a snapshot keeps its rights.**

| Option | Why not |
|---|---|
| A copy of all rights in each | Up to 800 copies in every checkpoint |
| In each image | An image is made when rows change, and the policy may have been widened before that. Memberships belong to no table |
| **What differs from the next snapshot** | Chosen. It costs nothing while no right changes. Dropping a snapshot is the same step as changing a right, for the one before it |

It needs feature version 8. For an earlier snapshot the rights of then are taken to be none, so only admins read what has changed. To trust today's owner was the leak of the second row.

**Restores.** One in place is an admin's decision to make old rows today's, and keeps today's rights. A copy from a snapshot has no grants.
We first missed backups: the manual's `--as shipments_monday` gave the backup's grants to roles that had lost them since.

| For a copy from a backup | Why not |
|---|---|
| The grants and policies that both times have | Built, and broken in six ways within a day. Today's policies and column grants landed by position on a rebuilt table's other columns. One on a column that the copy lacked failed all DDL in the cluster. It missed a view's owner, the schema, a `REVOKE` before the commit, and an original that could not be traced |
| Always closed | A nightly `RESTORE ... AS` for analysts, which 0.2.1 documents, would stop working though no right had changed |
| **Its own rights if they are provably the original's of today, and otherwise closed** | Chosen. Nothing is merged, what cannot be traced is closed, and the comparison is a premise of the commit |

## What cannot be bound by identity is closed

**A view** gets a mark, which the reader's check looks for in every table of a plan. Taking its grants away, as 0.2.1 did, stops neither `pg_read_all_data` nor an admin's view above it.
Setting its owner takes the mark off. We first missed that `REASSIGN OWNED` does so too, unasked: it now refuses while the role owns a closed view.
A table that is found after a loss gets the same mark, since its policies are unknown. Earlier builds would pass over the mark, so until `FINISH UPGRADE` such a restore is refused.

**A policy** has the key of a lost table replaced by one in the schema `system`, where no role can make a table. The key has the dropped table's id, so `UNDROP` finds it again, and its last name.

| Option | Why not |
|---|---|
| Refuse the name to other roles | It tells of the policy, and misses a table that was made before the `UNDROP` |
| Compare the columns' names, as in 0.2.1 | The reader can choose those too. That check of every commit is deleted |
| Trust a table whenever the admins own it | `REASSIGN OWNED` would open a forged one later |
| Keep the table's id in the policy | Each `TRUNCATE` changes it |
| A new field | Earlier builds, and their restores, would pass over it. They all refuse a policy whose key finds no table |

At first a table that the admins or the object's own owner had could stand in, since neither gains a right by it. But an owner says nothing of who filled a table: a reader made one, an admin took it over, and her rows became the policy.
Now only the very table counts. So that tables can still be restored one by one, in any cluster, that includes a table whose holdings show that it was restored from that id under its own name. A copy under another name may have been anybody's since.
Roles are still found by name, since only an admin makes one.

**What it costs.** A policy whose table is restored after it needs an `ALTER POLICY`, where 0.2.1 bound it by name. So does each policy with a subquery that lay in the recycle bin during the upgrade, and one whose table an admin has made again.

**What stays.** A column that has been dropped, or a view that has been replaced, is still for its owner alone in a snapshot. The first rule does not cover it: the reader has her grant at both times, and the column was dropped to hide it.

## A transaction's own changes

A transaction reads its own writes, so a later right to write a policy's table let it widen the policy of then. A view with a subquery had the same hole.

| Option | Why not |
|---|---|
| Check the write by the rights of then | `COPY`, `TRUNCATE` and `ALTER` each take another path, and the write may be another role's, by `SET ROLE` |
| Refuse the read if her rights on that table differ from those of then | A grant that has been revoked again leaves no difference |
| **Refuse the read of an earlier form, if the transaction has changed a table that decides its rows and any right has changed** | Chosen. It is `40001`, since a new transaction passes |
