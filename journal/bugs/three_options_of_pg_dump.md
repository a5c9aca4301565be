# pg_dump failed with an archive or with quoted names, and `--clean` was not restored

**How it showed.** `--format=custom` and `--quote-all-identifiers` failed at once. The restore of a `--clean` got `0A000` for each primary key. They were known issues, from the tests of dumps.

**Cause.** An archive describes its database, by columns that `pg_database` lacked. `COPY` also refused the empty lines that pg_restore sends after the end marker. There was no setting `quote_all_identifiers`. And pg_dump drops a key before its table, which Berth cannot do: rows are stored by their key.

**Fix.** `pg_database` has those columns, and text may have those lines. A dump's session may set `quote_all_identifiers`, which the definitions of keys and indexes follow. Any other still gets `0A000`, since `quote_ident` would not follow it.
pg_dump is told that a key is a check, the one kind of constraint that it writes into `CREATE TABLE` and never adds or drops by itself.

**What failed.** pg_dump crashed at first: it was told of a check, and its query for checks was taken to have no rows.
Then `pg_restore --jobs` got `40001`, as it made an index while it loaded the table: `pg_depend` now ties the two.
A tester of the fix found that a whole dump with quoted names repeats the comment on `public`, and got `0A000` for it, after `--clean` had dropped the tables. That comment is now accepted.

**What was rejected.** Letting `DROP CONSTRAINT` succeed and keep the key. Whoever meant it would have been misled.

**What was no bug.** After a `COPY` that fails, psql puts its rows before the next statement, and so may fail to load the later tables. It does the same with PostgreSQL 15. pg_restore does not.

**Test.** The tests of archives, quotes, `--clean` and a failed `COPY` in `tests/tools/test_pg_dump.py`. `tests/tools/test_hostile_dumps.py` restores its hostile definitions from each new form too.

**Cost.** A dump has `CONSTRAINT ... PRIMARY KEY` among the columns, in place of the option `primary_key` and an `ALTER TABLE`. Earlier dumps are restored as before, so one with `--clean` still gets `0A000`.
The names in a view's query or a default are quoted only if they were written so.
