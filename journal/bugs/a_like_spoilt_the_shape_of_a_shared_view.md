# A query began to fail once one like it had come with LIKE

**Found by** a reproduction from outside, after reading how a shape's template is accepted.

**How it showed.** A view with a sum of floats was read twice, each time for one kind of row. With `LIKE` the query failed with 22P02,
on a row of another kind. From then on so did the same query with `=`, which had worked.

**Cause.** Such a view is evaluated once, narrowed to its readers' rows. It was narrowed neither by LIKE nor by a shape's slot. So the
query with LIKE passed for proof that the template gives the plan of any constants.

**Fix.** `shared_views.rs` narrows by a slot, and by each test that a slot can stand for.

**Test.** `test_a_view_that_is_read_twice_is_narrowed_by_every_test_of_a_shape`, in `tests/sql/test_rewrites.py`.

**Cost.** None. Such queries read fewer rows, and can now have a template.
