# Answers, to the last digit

A check from outside put 102,620 public queries to Berth and to PostgreSQL 15, and found 159 wrong answers that the
documents did not admit. This entry is about those that are not a matter of names or literals, and about why our own tests
had passed.

## Why the tests had passed

- The 479 recorded expressions were compared to ten digits, and errors by their class. Compared as the text that the
  server sends, 25 had other digits and 3 another SQLSTATE. One was `power(1234.56, 2)` as `1524138.3935999998`.
- At a tenth of scale 1, **26 of the 99 TPC-DS queries found nothing**: no row, or only NULLs and zeros. The data has one
  store and one warehouse. They passed whatever the plan did. Scale 1 would not fit in CI's time, so each of them now also runs
  with looser conditions (`tests/sql/tpc_loosened.py`), and an empty reference fails the test. No TPC-H query was empty.

The cases are now [sqllogictest files](../tests/slt/README.md), the format that SQLite, DuckDB, CockroachDB and DataFusion
use. The `sqllogictest` crate parses and runs them. Two of its habits had to be turned off: its comparison ignores spaces,
and its rewriting replaces a SQLSTATE with a message. PostgreSQL is needed only to record, so CI does not install it.

The cases of distribution had a format of their own, and DuckDB for their judge. Written out and put to PostgreSQL, none showed
a wrong value; those that differ in their digits are marked `onlyif berth`. What was lost is the `{a|b}` that made many queries of one line.

## Regular expressions

`regexp_replace('5 minutes', 'min|mins|minutes', '')` gave `5 utes`. Rust's regex takes the first alternative that
matches, and PostgreSQL the longest.

| Option | Why not |
|---|---|
| Refuse every alternation | It is the commonest thing in a pattern, and `a?(ab)?` differs without one |
| Sort the alternatives by length | Only works for plain words |
| `regex-automata` with `MatchKind::All` | Gives the longest match, but not PostgreSQL's groups nor its lazy patterns |

None of these was built. We parse PostgreSQL's syntax ourselves, let the library find whether and where a match starts,
and find its end and its groups with a small automaton of our own (`engine/src/postgres/regex`). A `~` in a filter thus
runs in the library's search alone. What is lost is DataFusion's rewriting of simple patterns into `LIKE`; we have not timed that, nor
the automaton.

Of 14,500 random patterns, each on eight random texts through `regexp_match`, `regexp_replace` and
`regexp_split_to_array`, 14,485 gave PostgreSQL's answer or its SQLSTATE, 15 were refused with `0A000`, and none differed. A
quarter of them were random punctuation, for the parser's errors.

## Variances

The report had `var_pop` wrong in its fifth digit for values near 1.7e12. For sixteen bigints near 1.7e18, which is a time
in nanoseconds, it was 20480 for 6498.25. DataFusion keeps a running mean in a float. We now keep exact sums in 256 bits for
integers and decimals, and Youngs and Cramer's sums for floats, as PostgreSQL does. The result is still a float: a decimal
with 16 places would overflow at a variance of 1e22.

## An average of integers stays a float

It is on the dashboards' hot path, and a decimal would not print as PostgreSQL's numeric does anyway, whose scale depends on
the value. `round(x, 2)` and `trunc(x, 2)` are where the digits are looked at, so they now give a decimal with those places.
That costs a conversion for each row of the result. Probing showed that `round` of an integer, and of a decimal with fewer
places, had lost their zeros too.

## What probing the neighbours found

Each reported case was one of several. Beside `@>` with a NULL item were `&&`, and `@>` of a NULL array, which was true.
Beside the shift of a smallint were `1 << 31` and `to_hex`. Beside `INTERSECT` of two integer types were `real` with
`double precision`, timestamps with and without a zone, quoted constants, and a float beside a decimal, which overflowed.
