# A dump passed on a role's own spelling of its views and defaults

**How it showed.** Three times a role found text that Berth and psql end at different places, and so ran statements as the admin who restored a dump. Each form was mended by itself, and the last mending refused valid SQL:
an `E'...'` that goes on in the next line. A stored definition with a refused form failed everybody's dump. Random definitions then showed that a view over a schema named `unnest` was not restored,
and an open schema failed the dump if its owner had a comma or a quote in its name.

**Cause.** The text left as it was written, less a list of known dangers.

**Fix.** `for_script` (`sql/src/parse/script.rs`) is the one way out. It spells the text anew from its tokens: no comments, no dollar quotes, no continued strings, and no `\'`. A small reader that shares nothing with the tokeniser then admits only
words, operators, balanced brackets, and quotes whose end does not depend on escapes. The outcome must have the same tokens as the original, and parse as one query or one expression.
A new view or default must pass too. An older one that does not is dumped as a stand-in that says so. A word before a dot is a name, and access lists quote their roles.

**Test.** `tests/tools/test_hostile_dumps.py` restores random definitions with psql, and into PostgreSQL too if there is one. Also the tests in `script.rs`, and those of an open schema and of a stand-in in `tests/tools/test_pg_dump.py`.

**Cost.** `pg_get_viewdef` and `pg_get_expr` drop comments and change quotes. A view with a parameter or a lone bracket in a part that is never bound gets `0A000`.
A table that an earlier build let have an empty name, or one with a zero byte, still fails a dump that does not exclude it: no statement of pg_dump's can name it.
