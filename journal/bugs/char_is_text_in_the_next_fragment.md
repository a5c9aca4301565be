# A `CHAR` was a `TEXT` in the fragment that read it

**How it showed.** In a submitted plan, `FROM fragment.a WHERE c = 'OSL  '` found nothing, and the result had no padding.

**Who found it.** A tester of the clients.

**Cause.** A fragment's output had types, and no modifiers.

**Fix.** A SQL body's modifiers go to the bodies that read it. An exported plan, which has done all its padding, casts its `CHAR`s so that they get none again.

**Test.** `test_a_char_stays_one_in_the_next_fragment` in `tests/sql/test_declared_types.py`.

**Cost.** A plan that an earlier build exported may now show padding for a `CHAR` that its query had cast to `TEXT`.

[Rows that are sent by a `VARCHAR`](varchar_is_sent_past_its_char.md) came later.
