# Subqueries that DataFusion does not handle well are hidden from it

## The problem

At first every subquery was left to DataFusion. All of TPC-H and TPC-DS passed, but about 2% of random queries were
refused or failed, nearly all for a correlation that was not an equality in a WHERE. Its `NOT IN` needs one operator to
see all of the subquery, which no bucket does, and under an OR it takes NULL for false.

## Options

1. **Finish what its optimiser leaves** (3bd63e5). It half rewrites some subqueries and loses their columns, so there is
   nothing sound left to finish.
2. **Never show it any.** It would no longer carry `customer_id = 7` and its like into a semi join. Not built.
3. **Show it the simple ones** (21477e1), by a list of shapes. Each other subquery becomes a call of a function of the
   outer values that it uses, which the optimiser moves as safely as any other, and is decorrelated in our own tree.

We chose the third. With it, 2,992 of 3,000 random queries gave the reference's rows at once. Five failed because a
union's column has its final type only after coercion, which came after we had fixed the function's signature. Later
runs found wrong answers among the shapes that we had thought simple, so the list has only grown shorter.

`x NOT IN (s)` becomes an anti join, `NOT EXISTS (s with NULL)` and `x IS NOT NULL OR NOT EXISTS (s)`. That reads the
subquery up to three times, the last two with a limit of one row. In return the two facts are ordinary broadcasts, and
neither exchanges nor pieces need a special case. Columns that are declared NOT NULL pay nothing.
