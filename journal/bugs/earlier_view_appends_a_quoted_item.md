# An earlier build's view with `tags || 'x'` no longer read

**How it showed.** It got `22P02` after the upgrade.

**Cause.** Since d11 that constant is an array, as in PostgreSQL. A view is kept as text.

**Fix.** In a stored view, a constant beside `||` that is no array is an item, as it was when the view was made. No new view can have one, since it is first bound as any query is.

**Test.** `test_an_earlier_view_still_appends_its_item`, in `tests/sql/test_declared_types.py`.

**Cost.** None.
