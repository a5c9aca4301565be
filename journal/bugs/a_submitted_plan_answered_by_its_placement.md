# A submitted plan answered by where it was placed

**Who found it.** The manual admitted it. A reproduction from outside then showed it with no mistake by the plan's author.

**How it showed.** A body that joined, grouped, ranked or limited by other columns than its partitioning gave no error. One join counted 292,268 with
three workers and 751,286 with two, for 1,500,000. So did a plan that Berth had exported, once the table's `bucket_by` had changed.

**Cause.** A body was placed as if each input were whole. The only check was for rows that every run would repeat.

**Fix.** `planner/src/submitted/check` holds a plan to what one machine would give. It follows how rows are divided, by partition and by skew split,
and what a partial aggregate or limit has left for its readers to do. Whatever it cannot show to be right is refused with `42000`.

| Option | Outcome |
|---|---|
| Add the missing exchanges | Not built. A submitted plan says where rows go, and the scheduler's user wants to measure that plan |
| Check the placed tree | Its shape follows the estimates, so a plan would be accepted on one day and refused on the next |
| Allow partial rows only at a fragment's top, merged at once | Refuses the manual's own plan, which joins partial sums to a dimension first |
| Follow each column: the same in all pieces, a sum, a least, or lost | Chosen |

The first version refused 40 of 659 random queries that could be exported before. Nearly all had one of three causes, which are mended:
a sort key sent beside its column, the `LIMIT 1` of an `EXISTS`, and tables of one bucket.

An independent reading then found four wrong plans that passed: a total under a constant key, which an empty run also gives; a constant key
on the nulled side of a join; `any_value` of a broadcast; and a join on the texts of two types. All four are refused now.

**Test.** `tests/plans/test_placement.py`: plans that must be refused, plans that must run, and random plans against DuckDB.

**Cost.** Some plans that are right are refused, such as a partial `string_agg`, groups by the key of a `FULL JOIN ... USING`, `WITH TIES` in two steps, `max` of a partial `max` of a `CHAR` unless it is cast to text, or lists of distinct values that are merged by hand.
An exported `count(DISTINCT)` was such a plan, and now sends its rows to one place for each group.
