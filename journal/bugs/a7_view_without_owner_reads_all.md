# A view whose owner was gone read with the admins' rights

**How it showed.** Its readers got rows that its owner had lost the right to: after `RESTORE TABLE`, and in an older transaction that
still saw the dropped view.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A missing owner became `None`, which stands for the admins, and the grants stayed.

**Fix.** Such a view loses its grants: in a restore, with a notice, and when the owner of a dropped view is dropped. A restore fails if
the owner is dropped before it commits.

**Test.** `test_a_view_whose_owner_is_gone_gives_its_readers_nothing` in `tests/test_shared_by_roles.py`.

**Cost.** The part about `DROP ROLE` takes effect at feature version 3, since every coordinator must apply it alike.
