# A recursive `UNION` told `bpchar`s apart by their last spaces

**How it showed.** `'a'` and `'a '` were two rows. An outside comparison with PostgreSQL found it.

**Cause.** The operator compares rows by their Arrow types, and a `bpchar` has that of any text.

**Fix.** Inside the recursion such a column is a row of one field, whose type does say that spaces do not count. Other set operations already had keys.

**Test.** `tests/slt/distributed/mixed_chars.slt`.

**Cost.** None for other types.
