# Roles are checked against plans and edits, not statements

## The problem

At 5970c6f there were two roles, in a file that each coordinator read at start, with passwords in plain text. Whoever could load could
also drop and drain. 5,404 wrong guesses a second left no line in the log. Every worker held the key that coordinators show to clients.

## Where grants live

In the catalog's snapshot, changed by a commit's edits. A query already reads the newest version linearizably, so a revocation is in
force everywhere once it is confirmed, and costs a query no further read. They are beside the tables and not in their definitions,
which go to every worker and key the cache of plans: a `GRANT` would have made every dashboard plan again.

## Where they are checked

| Option | Why not, or why |
|---|---|
| Give the planner only the tables that the user may see | A plan for each user, made again at each grant; and a view could not read what its reader may not |
| Check the names in the statement's text | The frontend would resolve names a second time, at another version than the query reads |
| **Check the plan's tables on every run, at the pinned version** | One cached plan serves all. Caches of partial results lie below the check, and shared queries are kept apart by role |

DDL began as a check in each kind of statement. While we wrote it, three new kinds arrived (indexes, comments, `VACUUM`), none of
which knew of roles. So the session now checks the *edits* that a statement has added to its transaction. They name tables by id, the
match over them is exhaustive, and the audit log is written from the same list, so it can hold no password.

One hole was found by reading. Inside a view, the resolver names a table by its catalog key, under a made-up schema. A user could type
that schema too, beside a view of the same table, and the table would count as the view's. Such a name is now refused.

A materialized view is always fresh, so unlike PostgreSQL's it is no copy: it must go on checking its owner's rights, or a revoked
user would keep reading through it. And loads' labels were global, so that one role could have made another's load change nothing.

## Guesses

A pause before the refusal slows nobody: a guesser opens more connections, or hangs up when success is late. So a try waits for its turn
*before* it is checked. Turns are by name and address together, since by name alone anybody could lock the admin out.

## Keys

A name in a worker's certificate is enough for our own calls. But etcd admits whatever its authority has signed, and with roles in etcd a
worker's key would have been an admin's. etcd's own users would have needed setting up on every cluster. A second authority, which
neither etcd nor clients trust, needs nothing.

A renewal keeps the key, since etcd reads the key and the certificate for each connection, and two files cannot be replaced at once.
