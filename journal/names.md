# Names are resolved before DataFusion sees them, and a refusal asks what PostgreSQL has

## The problem

A check from outside found an outer `t.w` in a WITH query bound to an inner `t`, `w ISNULL` read as `w AS isnull`, valid
queries refused because two aggregates printed alike, and that 54% of refusals of valid SQL did not say `0A000`. We wrote 88
queries about scopes and printed names and ran them against PostgreSQL 15. At 5970c6f, 8 gave wrong rows and 45 were refused.

The cause is that DataFusion's binder has no scopes. A column is the pair of its table's name and its own, at any depth.
We had been patching one symptom at a time: markers in the plan for `USING`, operators that no statement can spell to ask
the binder what a name might be, and refusals where even that could not tell.

## Options for names

1. **Rename only the tables that hide another.** It needs no catalog, and would mend the reported case. It does nothing for bare
   names, aliases in `ORDER BY`, merged columns or short lists of aliases. Not built.
2. **A binder of our own**, from syntax to typed plan. It would have to repeat DataFusion's typing of every expression. Not built.
3. **Resolve names on the syntax tree** and hand the binder a statement that can be read in one way only (`sql/resolve`).
   It needs the names of columns, but no types.

We chose the third. It replaced the code for `USING` and for outputs' names, and all 88 queries give PostgreSQL's rows. Three
things went wrong on the way:

- A merged column does need types: `k` of an `integer` joined to a `numeric` is a `numeric`, so `k / 2` does not truncate. The
  old code had that wrong too. One unspellable operator remains, to ask the binder for the common type.
- The suffix that makes a name unique reached an exported plan, whose next fragment then lacked the column.
- One of our own tests ordered by a name that PostgreSQL calls ambiguous.

Queries on the system's tables do not go through it yet, since their own rewrites look for bare names.

## Expressions that print alike

Labelling every operator would make all names exact, but would put a call round every condition and make every name long.
The old rule labelled brackets in arithmetic only. Now two digests find the expressions of one SELECT that DataFusion might
print alike, and only those are labelled.

We expected a silent merge to come from printed names. The one that we found came from equality: DataFusion holds a
`timestamp` equal to a `timestamptz` of the same microsecond, so `SELECT timestamptz '2024-01-01', timestamp '2024-01-01'`
computed one column and gave it twice. Our own search for repeated values now tells them apart, and DataFusion's is left
out of a plan that has such a pair.

## The parser

sqlparser lets a dialect take over precedence and single forms, which replaced our regrouping of its tree. Its switch for
`a JOIN b JOIN c ON x ON y` also nests whatever follows a `NATURAL JOIN`, so that form stays refused.

## Whose fault is a refusal?

- **Syntax.** `pg_query` holds PostgreSQL's own grammar, but its build needs libclang. `squawk-parser` is plain Rust. It is asked
  only after our parser has failed, so no query that runs pays for it.
- **Functions, operators, types, system tables, settings.** A list taken from PostgreSQL's catalog, with the category of each
  argument's type. Categories are coarse, so `to_char(time, text)` needed a rule of its own.
- **The rest.** Once names are resolved, a missing field or an "internal error" in planning is DataFusion's limit and not the
  client's mistake. So the default is `0A000`, and the phrases that are left list the known mistakes. The price is that a rare
  mistake, such as a window function in `WHERE`, says `0A000` too.

| Statements of our own that PostgreSQL answers | Refused at 5970c6f | of those, not `0A000` | Refused after | of those, not `0A000` |
|---|---|---|---|---|
| A first set, read while the rules were written | 205 | 139 (68%) | 194 | 14 (7%) |
| A second set, at its first run | 92 | 65 (71%) | 85 | 21 (25%) |
| The second set, once its failures had been read | | | 76 | 9 (12%) |

Both sets were written to be refused, so only the shares mean anything, and 25% is the figure to expect of new statements.
They were measured before literals had a parser of their own. The public suites that gave 54% were not run again.
