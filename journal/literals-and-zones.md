# Literals and time zones

## The problem

A comparison of 102,620 queries with PostgreSQL 15 found wrong answers with three causes.

| SQL | PostgreSQL | Berth gave | Why |
|---|---|---|---|
| `timestamp '2024-07-01 12:00:00 EST'` | 12:00 | 17:00 | Arrow's parser read it |
| `- interval '1 month 2 days'` | -1 mons -2 days | -1 mons +2 days | DataFusion put the minus into the text |
| `interval '1.99 years'` | 2 years | 1 year 11 mons | Arrow's parser |
| `p > '19.985'`, where `p` is 19.99 | true | false | the constant was cast to `numeric(10,2)` |
| `at::date`, through JDBC in Tokyo | the day in Tokyo | the day in UTC | the zone sent at login was passed over |

There were three readers of dates: Arrow's for casts, a set of repairs to the text before it, and a parser of the
frontend's for `COPY` and parameters. They took different spellings.

## Reading text

1. **More repairs before Arrow's parser.** Each repair has to parse the text to know whether it applies. Given up.
2. **A library.** We know of none with PostgreSQL's rules, in which a number's meaning depends on the fields before it.
3. **A parser of our own** (`crates/literals`), which knows nothing of DataFusion. Chosen. Casts, parameters and `COPY` call it.

`tests/sql/spellings.py` makes up spellings, damages one in ten, and records what PostgreSQL makes of them. Of the first 60,000,
31,270 values agreed and 590 lines differed. Nearly all of those had two causes. We wanted a date beside an abbreviation such
as `MSK` in a `time`, which PostgreSQL does not. And we had guessed that a zone's history is the same everywhere: IANA's
main data gives Oslo the history of Berlin before 1970, while Debian's PostgreSQL has Oslo's own. That difference was
[mended later](bugs/zones_share_a_history_before_1970.md). With the rest mended, 128,143 fresh spellings gave 77,442 values that agreed, 362 that we refuse with `0A000`, and
one that we wrongly called invalid, which is now `0A000` too. All the others are errors on both sides. A smaller file is kept as a test.

The ISO forms have a path of their own that allocates nothing. Nanoseconds for one value, the best of 15 runs over 100,000
values, on a busy host:

| | the frontend's old parser | now |
|---|---|---|
| `2024-01-31` | 62 | 17 |
| `2024-01-31 10:00:00.123456` | 249 | 35 |
| the same with `+00` | 217 | 37 |
| the same without an offset, in Oslo | | 115 |

Without seconds a timestamp at first took the general path, 162 ns against 118 before, so the fast path now takes that too.

DataFusion's binder reads interval and number literals itself, and a window's frame accepts nothing else. So we read those in
the syntax tree, and write them again in a form with one meaning: `14 months 3 days 0 microseconds`.

A number of over 38 digits used to become a float. Refusing them all would refuse `1e300` beside a float, where it is right.
It is now a call that has a decimal's type and fails with `0A000`, and only a cast to a float takes the call away. So
DataFusion's own coercion decides where it is allowed.

## The session's zone

1. **Label timestamps with the session's zone**, as DataFusion means them to be. The label is part of the type, so it would
   reach scans, exchanges and stored schemas. Arrow also cannot read `GMT+02:00` as POSIX does. Not built.
2. **Send the zone to workers** with each fragment. Constant folding and the pruning of ranges would need it too. Not built.
3. **Write the zone into the plan**, by one analyser rule after coercion, when every cast can be seen
   (`engine/src/postgres/session_zone.rs`). Chosen. Workers know nothing of sessions, and for UTC the rule returns at once.

`at::date = '2026-03-29'` thus becomes `timezone(zone, at)::date = ...`, by which no scan can skip. The optimiser moves the
constant into UTC, unless the clocks change so near to it that the order of local times is not that of instants.

Rules are read by `jiff`, and [built into the binary](bugs/zones_share_a_history_before_1970.md). `chrono-tz` was already there, but has no zones in POSIX's form.

## What failed on the way

- `s::timestamp, s::timestamptz` gave one value twice. Our function takes a NULL of the wanted type, DataFusion's values are equal
  whatever their zones, and it computed the "common" subexpression once. The call for `timestamptz` now always names a zone.
- Typing quoted constants in an analyser rule missed `'2.254' IN (SELECT ...)` and `INTERSECT`, which the planner has taken
  apart by then, and `VALUES`, which the binder has cast. Each is now done at the last stage that can still see it.
- The arguments of `generate_series` in `FROM` are evaluated while binding, and no analyser rule saw them.
- sqlparser reads any quoted offset of a frame as an interval, even `RANGE '1.5' PRECEDING` over numbers.
- In São Paulo, a step of `1 day -23:30` goes back when the clocks go forward. PostgreSQL ran that series until its disk was
  full, and ours ran into the planner's time limit. A step that does not advance is now refused at once.
- `SET DateStyle = 'ISO, DMY'` was accepted and ignored. That was harmless only while `01/02/2024` was refused. It is now `0A000`.

## Left

Infinite dates, and `RANGE` by days over a `timestamptz` outside UTC, are refused. Computing a function of a timestamp once for
each hour in a batch (`direct/repeats.rs`) does not see through `timezone`, so grouping by local day costs more than in UTC. We
have not measured how much.
