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

## Many subqueries

Twenty subqueries with `ORDER BY ... LIMIT 1` never finished planning. The general way reads the outer rows again for their
distinct arguments, and those rows already held every earlier subquery, with its own copies. The plan tripled with each.

Sharing the outer rows every time would end that, but sends all their columns through an exchange, where a copy reads one
column in place. So the copy leaves out the earlier joins that drop no row, and the rows are shared only if it would still have
more than 24 operators (`import/domain.rs`). Fifty subqueries side by side then planned in 0.02 to 0.3 s, on a busy host.

We had guessed that fifty *nested* ones would follow. None of seven shapes was answered, for four separate reasons:

| Cause | Now |
|---|---|
| DataFusion's checks of a plan visit a subquery twice for each one around it | It is shown three levels at most |
| `NOT IN` reads its subquery three times | With three levels inside, it is one aggregate. That compares each value with each row, so it is not for shallow ones |
| We decorrelated from the inside out, so each level rewrote all those in it, and added its arguments to them | The outer rows are decorrelated first, and then their subquery's domain is not correlated |
| A fragment may have 200 levels | A chain of joins goes on in a new fragment after 60 operators |

All seven then planned in 0.05 to 0.55 s on the same host, and gave PostgreSQL's rows. Part of the gain came from a shortcut: four
levels down, a subquery above a correlated LIMIT was also computed for the rows that the limit drops. That raised a division
by zero where PostgreSQL answers. So the shortcut is now taken only if nothing in the subquery can fail.

Without it, fifty levels of that shape ran into the 5 s budget, and twenty took 0.56 s. We guessed that the plan doubled, but
it did not: each operator walked all those below it to learn whether they are correlated. With that answer kept, twenty take 0.12 s
and fifty 1.6 s, against 0.14 s with the shortcut. These are from a build at opt-level 1 on a busy host. The plan
still grows faster than the statement there: 922 lines of `EXPLAIN` at twenty levels, and 3,854 at fifty. A release build took 1.05 s for fifty, of which
a third was pulling up conditions, which did not keep those answers. Now it does, and two runs on a busy host took 0.87 and 1.04 s.
