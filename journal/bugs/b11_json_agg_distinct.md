# `json_agg(DISTINCT row)` sorted each object's keys

**How it showed.** `{"id": 1, "name": "a"}` came for `{"name":"a","id":1}`.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** It made a `jsonb` first.

**Fix.** It stays text, with the separators of a plain `json_agg`.

**Test.** `tests/slt/single_values.slt`.

**Cost.** None.
