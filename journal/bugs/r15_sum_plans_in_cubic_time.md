# A long sum planned in cubic time

**How it showed.** A sum of a hundred `IN` subqueries took over 4 s to plan, and a list of them 0.5 s.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Checked arithmetic is a call. DataFusion finds a call's type through `to_field`, which prints the name of everything below at every level, and its rules ask for the type at every level.

**Fix.** From its seventh operator on, a sum or a product is one call with many arguments while it is analysed and optimised (`arithmetic/chain.rs`). It then becomes nested calls again, so the order of evaluation, the planner and the workers are as before. `Checks` asks once for each operand's type. The hand-written names of labels, which only made the constant smaller, are gone.

**Test.** In `tests/test_planning.py`, `test_a_sum_of_subqueries_plans_about_as_fast_as_a_list_of_them` and `test_a_long_sum_is_computed_from_left_to_right`.

**Cost.** Two long sums that begin alike share only their first seven terms. The time still grows with the square of the length, which is at most 128.
