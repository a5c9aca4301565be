# An open parameter or a NULL was refused beside a `UUID`, JSON or a `BYTEA`

**How it showed.** `SET u = coalesce($1, u)`, `nullif(u, '...')`, `u = ANY($1)` in a select list and `u <> ALL($1)` got `42883` or `0A000`. A `BYTEA` parameter such as `\001` got `22P02`,
and so did Flight SQL's parameters of Arrow's large bytes and views. A tester of the clients found them.

**Cause.** These types are all bytes to DataFusion, which gives no NULL or text such a type while it binds. Parameters had a reader of `BYTEA` of their own, which knew only hex.
Berth holds JSON in those two Arrow types, and took a client's for the same.

**Fix.** `coalesce`, `nullif` and the searches of an array give their untyped arguments the type of the bytes beside them. Parameters are read as literals are. A client's bytes are always a `BYTEA`.

**Test.** `test_an_open_parameter_stands_beside_a_type_that_is_held_as_bytes` in `tests/clients/test_psycopg.py`, and `test_every_kind_of_bytes_is_a_bytea` in `tests/clients/test_flight.py`.

**Cost.** A column of text is now taken beside a `UUID` in those calls, and read as one, where PostgreSQL refuses it. Bad hex in a parameter gets `22023`, as in PostgreSQL.
`array_position` of a quoted constant among `UUID`s got `0A000` [until later](quoted_item_beside_an_array.md).

**What failed.** The first fix also made a `BYTEA` of a `UUID` that was bound through Flight SQL, which a text column then stored as `\x80...`. A tester of that fix found it, and
`test_a_uuid_is_bound_as_it_was_given` shows it. That tester also found that `lag(bytes, 1, '\x00ff')` took its default as six characters, as it always had. A quoted constant now takes
the type `BYTEA` wherever it takes its neighbours' (`tests/slt/bytea.slt`).
