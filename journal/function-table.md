# One table of functions

**The problem.** What a function meant was spread over five places: DataFusion's signature, a rewrite of the syntax tree, a list of
names in each pass that guessed types, an analyser rule, and its bound on cost. The word `nullif` was in 22 files. DataFusion chose
the overload from Arrow's types, in which `text`, `varchar` and `char` are one, so later passes had to undo its choice. Of 2,126
expressions of one operator that PostgreSQL answers, 425 differed.

**What was built.** A line in `binder/src/functions` has PostgreSQL's signature and a lowering. Resolution reads only the signature.
The lowering is given arguments of exactly those types, and writes calls of the kernels that workers already had.

## Choices

| Question | Chosen | The other ways |
|---|---|---|
| Where signatures come from | Written by hand beside each lowering, and held to a list from PostgreSQL's catalog by `binder/tests/table.rs` | Generating lines from the catalog gives about 1,100 signatures, most with no lowering, and puts a function's type and its meaning in two files again |
| An overload that Berth lacks | A `missing` line, which takes part in resolution and then gives `0A000` | Left out, `position(bytea, bytea)` would be "does not exist", and a call with a quoted constant could choose another overload than PostgreSQL's. The test finds those that are left out |
| DataFusion's own functions | Lines that are marked as extensions, and tried only if none of PostgreSQL's fits | As equals they change resolution: `round(float8, int)` would win `round(5, 2)` from the numeric one |
| What a lowering gives | A value with its Arrow type, found from the kernel and its arguments' types | Asking a finished expression for its type walks all of it, at every level. It also needs a schema, and a numeric's form is known nowhere else |
| What a lowering emits | DataFusion's plain operator or cast wherever an analyser rule already corrects it | Direct calls of the checked kernels would skip a pass, but Substrait needs the rules anyway, and pruning, rollups and indexes match what they make. Workers of the release before also know those kernels |
| A result's SQL type | In its field's metadata, only where the Arrow type does not tell it | A list of types beside each schema would have gone through cursors, portals, `COPY` and Flight SQL |
| A parameter's declared type | Given to the binder, and part of the plan cache's key | Before, a cast was written into the statement's text for Describe, and Arrow's three types of text stood for `text`, `varchar` and "open". Describe and the run could then disagree |

## `bpchar`

A `CHAR(n)` is stored without its spaces, and a `bpchar` of no length carries them. So the cast that drops a length pads, and only a
value without one needs a key. A comparison of a column with a constant stays `column = literal`, by which scans skip.

A table made from `coalesce(code, 'none')` used to lose the padding. [That entry](bugs/mixed_chars_lose_their_padding.md) expected to
need keys that hash without the spaces. It does not: the plan compares `rtrim(column)`, which no rule takes for the bucket key, so
such a column merely prunes nothing. Only a primary key would be wrong, and that is refused.

A row's fields have no SQL types in a plan. Each `bpchar` field is therefore wrapped in the call that pads, and the row's key takes
that call off. This works where the row is written, and not once it has passed through a subquery's column.

## What was wrong at first

- **ILIKE as `lower(text) LIKE lower(pattern)`,** which is what PostgreSQL does, and what makes `İ` match `i`. On 2 million short texts
  and one worker it took 128 ms against 52 for `'%abc%'`, and 123 against 63 for a prefix (the least of 7 runs, on a busy host). It had
  lost the executor's search for words. ILIKE is now a function that lowers only a batch that is not all ASCII, and that search knows it.
- **`to_hex(-1)` gave 16 digits.** The kernel widens an `integer` as a signed number. The same was true of `(-1)::oid`.
- **`ORDER BY` of a `jsonb` sorted its bytes.** The pass that refused it had been deleted, and nothing else knew. The key that
  PostgreSQL's order needs was there already, for arrays of `jsonb`, so it is now sorted rightly.
- **A cast of `jsonb[]` to `numeric[]` gave NaN,** since Arrow casts bytes to bytes, and both are bytes to it. It is refused.

The last was found by calling every signature that is not of numbers alone, and every cast, with sample values, as constants and as columns,
on PostgreSQL and on Berth: 2,922 statements. In 122 they differed, and nearly all of those were refusals.

## What was lost

DataFusion's maps, and `get_field`, have no SQL type to be given, and so no line. `CREATE TABLE AS` now makes a plain `NUMERIC` of a
computed decimal, as PostgreSQL does. That is slower to read than the decimal it made before, which refused later writes with more places.
