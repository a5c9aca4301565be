# Numerics with PostgreSQL's digits, at a decimal's speed

## The problem

In PostgreSQL every numeric has its own scale and any number of digits. Arrow's decimals have one scale for a column, and 38 or 76
digits. So 2.50 came back as 2.5, a quotient had 16 places where PostgreSQL has 20, and a product under 1e-38 was an error or a zero. A statement
whose decimals overflowed was run again with 76 digits, unless it had sent rows. Of 2,126 small expressions that PostgreSQL answers, 227 gave
another text, nearly all for this reason. A sum of plain numerics took twenty times as long as that of a declared column, and Polars and DuckDB could not read it.

## Two forms

A numeric is a `Decimal128` wherever that is sure to give PostgreSQL's value and scale: declared columns, constants, and sums, differences and products
whose digits add up to 38. All else has the *variable* form. Nothing can then overflow early, so nothing is run again.

| The variable form as | |
|---|---|
| A `Decimal256(76,38)`, as it was | No scale, and 76 digits. Its sum took 640 ms below, and a sum of squares 2,560 |
| Its text | Not built. Reading a table would be free, but every operator would parse and print |
| Bytes in a struct | Not built. Arrow's only view of bytes stood for JSON, and a struct would have left it that. But a struct's constants are arrays of one row, an `INSERT` has thousands, and every match on a row's type would need an exception |
| **A `BinaryView`** | Chosen. JSON became a `LargeUtf8`. A view has 12 bytes inline: a scale, and 26 digits as an integer. So it is as wide as a `Decimal128`, and one shift reads it. Longer values point to a big integer |

Equal numbers may have different bytes, so whatever compares, groups or sorts is given a key, as for intervals. The key is in numeric order, and is
a valid numeric itself, so one rule serves equality and order. Its digits are scaled up to 21, which needs no division, and not stripped of their zeros.

`CASE WHEN c THEN price ELSE 0 END` has two scales. It could have stayed fixed at the larger, and shown 0.00 for PostgreSQL's 0. A second aggregate
could have tracked the scale of its sum. Neither was built: the variable form is right everywhere, and the table below has what it costs.

An average is a sum over a count, so it keeps fixed states and its rollups. A sum that may pass 38 digits, as that of `price * (1 - discount)` may, is variable.
Its rollup still stores the fixed sum, since the planner sees through the change of form. That lost a scale at first: it also saw through a cast that added places.

## What each step gained

Workers' CPU in ms for 4 million rows, the least of six runs in turn with the release before, on a host with two to three times as many busy threads as cores.
The same query varies by a fifth from one column to the next. `p`, `d` and `t` are `DECIMAL(15,2)`, `w` is `DECIMAL(38,2)`, and `v` is a plain `NUMERIC` with the values of `p`.

| | Before | First | No branches | One scale | No flag |
|---|---|---|---|---|---|
| `sum(p)` | 30 | 34 | | 29 | 34 |
| `sum(v)` | 637 | 430 | 110 | 94 | 79 |
| `sum(v)` by 100 groups, where `sum(p)` takes 50 | 624 | 445 | 125 | 95 | 103 |
| `sum(v)` of quotients, with 16 places or more | 1,456 | 2,895 | 675 | 678 | 658 |
| `sum(v * v)` | 2,562 | 489 | 189 | 172 | 167 |
| `sum(w)` | 29 | 65 | 45 | 27 | 31 |
| `sum(w + p)` | 51 | 319 | 108 | 79 | 89 |
| `sum(p * (1 - d))` | 82 | 134 | 98 | 75 | 86 |
| `sum(p * (1 - d) * (1 + t))` | 128 | 173 | 210 | 156 | 162 |
| `sum(CASE WHEN c THEN p ELSE 0 END)` | 48 | 97 | 109 | 91 | 73 |
| The same by 100 groups | 91 | 145 | 179 | 153 | 100 |
| `avg(p)` by 100 groups | 48 | 57 | 68 | 55 | 44 |
| `sum(p / (t + 1))` | 472 | 600 | 453 | 426 | 375 |
| Top 10 of 500,000 sums of products | 651 | 912 | 911 | 834 | 770 |
| Top 10 rows by a product of three | 133 | 252 | 275 | 260 | 244 |

- **First.** One loop over an enum of small and large values. I expected parsing to be the cost of `sum(v)`. It was a fifth. A third went to hashing the texts, to compute
  each distinct one once, which pays for dates and not here.
- **No branches.** Operands of 64 bits are added and multiplied in loops that only note which rows they got wrong. A stored text of up to 12 bytes is parsed from
  its view, eight digits at a time. An aggregate reads fixed values and stored texts itself. Texts of up to 38 digits need no big integer.
- **One scale.** A sum whose terms all have one scale multiplies nothing, and a `CASE` with a constant arm is one pass.
- **No flag.** The loops no longer set a flag for the rows that they got wrong. A second pass looks for them.

**What is still slower.** A `CASE` or a `coalesce` of two scales under an ungrouped sum takes 1.5 to 2 times as long as before, arithmetic on 38-digit columns 1.5 to 1.7, a product of three
1.25, and a sort of all rows by such a product 1.8. Arrow validates each new column of views, which was 3 to 6% of these; skipping that needs `unsafe`.
The next step is for a sum to take a `CASE`'s mask, and make no column at all.

## PostgreSQL's digits

PostgreSQL chooses the scale of a quotient, a root, a power or a logarithm from a guess at the result's size, in groups of four digits. `sql/src/numeric` makes the same guesses,
and then computes the nearest value of that scale with `num-bigint` and 64 bits to spare. Four seeds of 3,000 rows of operands, with up to 210 digits, went through about 320 queries
each on both systems. No scale differed. Values differed in two ways, and in both the exact result is ours:

- One power in about 8,000 was a unit off in its last place. `1.00000000000000091325 ^ 4.22` lies just over a half, and PostgreSQL rounds it down.
- PostgreSQL's `width_bucket` puts a value that is within about 1e-16 of the range from its end into the bucket after the end.

`tests/slt/numerics.slt` keeps 800 such rows. The same runs showed that a float whose shortest digits are a tie, or lie on the edge of its interval, is printed with another last digit
than in PostgreSQL. Both read back as the same float, and it was left.

## On disk

A plain `NUMERIC` stays text. Keys must keep the shortest text, since bucket hashes and tombstones go by it, so there are two kinds of column, and the one with scales begins at
feature version 6. One kind with a rule about keys would have let old columns gain their scales by themselves. But then every later way of making a column a key would have to know that rule.
A first column that is the bucket key only by default keeps its scale: `=` then looks in the bucket of each spelling.

With scales, `v = 2.5` is no longer one text. A range of texts would skip rows, but use no index. So a column keeps at most 40 zeros at a fraction's end, and the comparison is a list of 41 texts.

## Over Arrow

A stream's schema comes before its rows. Text for every variable numeric would have made a string of each average. One `decimal128` for all would round stored values unseen, and a type that is chosen
from the first rows would change from day to day. So the binder works out from the statement how many places will do (`binder/src/outputs.rs`), and only what it cannot bound goes as text.
