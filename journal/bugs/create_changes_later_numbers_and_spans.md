# `berth load --create` rounded a later file's numbers, and took a span of hours for an instant

**How it showed.** After a Parquet file with two places, a CSV file's 1.234 was stored as 1.23. `2024-01-01 10:00-11:00` was stored as 21:00 in UTC. A
tester found both, and their developer the same rounding in JSON, in arrays and in a `REAL`.

**Cause.** Later text was only checked against the types that text is guessed to have. And the guess took whatever PostgreSQL reads as a time, which
takes `-11:00` for an offset.

**Fix.** A number that a decimal or a real from the first file would round fails the load. Two times of one form around a `-` are `TEXT`, unless a `T`
stands before them.

**Test.** `tests/test_load_fidelity.py`, and `a_guess_keeps_all_that_the_values_say` in `client/columns.rs`.

**Cost.** Instants that are written with a space, no seconds and an offset such as `-05:00` are now guessed to be `TEXT` too.
