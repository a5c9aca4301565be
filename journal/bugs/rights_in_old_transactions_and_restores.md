# Four ways to rows that should be hidden

An outside test of rights found them. 0.2.0 has them too. [Two rules](../rights-of-the-past.md) end them all, and have replaced the fixes of 0.2.1 below. `tests/test_earlier_rights.py` and `tests/test_unbound_rights.py` show each.

| How it shows | Cause |
|---|---|
| In a `REPEATABLE READ` transaction, a member of `pg_read_all_data` reads past every policy once the table, or a namesake of her own dropped view, has been truncated 16 or 17 times | `with_grants_for` shuts a table whose successor it has forgotten by giving it no grants. That also takes its policies and its owner, and that role needs no grant |
| A view that is restored without its owner reads with the admins' rights, for an admin's view above it and for `pg_read_all_data`. So does one whose owner was dropped with it, in an old transaction | No owner means the admins, and such a view is shut only by its lack of grants |
| In an old transaction, a later policy, change of a view's owner or `SET ROLE` opens the earlier form of a table or a view | Grants are checked in the old version too. Policies, owners and memberships are only today's |
| After `REASSIGN OWNED`, the old owner reads a table that only a snapshot has | The statement lists named and recycled tables |

**Fix of the first.** Such a table keeps the policies that it had at the transaction's start, and a view its owner, both without grants. It costs nothing. A policy that was narrowed since does not bind that transaction.

**Fix of the third, in part.** If a table or a view has been altered or replaced, and the policies that bound its reader then are not those of today, the query gets `40001`. A policy that has only been altered binds in its new form, as an existing test demands, so one that was widened still opens the old rows.
`SET ROLE` after a later membership is left too: the check does not know the session's own role.

**The second** needs a way to store a view that has no owner and no rights, which earlier releases must read too. 0.2.1 had no fix for it, or for the fourth.
