# Statistics of large numbers failed, once they were decimals

**How it showed.** After [d6](d6_numbers_of_the_wrong_kind.md), `variance(bytes)`, `avg(ms) * avg(ms)`, `power(x - mean, 2)` and
`power(sum(bytes), 2)` gave `22003`, and the variance of tiny plain numerics was 0. A root or a power that a subquery read two levels
out, and a recursive query that starts with `date_part(...) + 1`, gave `0A000`. `CREATE OR REPLACE` of an older view with `avg` was refused.

**Cause.** With 16 places a decimal ends at 1e22. And the binder, or the catalog, still had the types that these had as floats.

**Fix.** A variance whose argument's type may overflow it is the float nearest to the exact one. Powers of averages, and products of
large ones, are floats too. Each step of arithmetic on such a float goes back to a decimal of 12 digits if it is within rounding of one, so
`floor(v * 100)` is still right. A square of a wide decimal has only the places that it needs. An outer reference takes the type that
its column has come to have. A view's replacement is compared with what the view gives now, and the catalog keeps the types that it listed.

**Test.** `tests/slt/large_statistics.slt`. The view was checked by hand, over the data of the earlier build.

**Cost.** Those values have 15 sure digits, and reach clients and new tables as floats, as before d6. The catalog's types of an older view stay out of date.

**What failed.** No scale suits both a variance of flags and one of bytes, and a column's type cannot follow its values. Other powers, and sums and
multiples of averages, stay exact decimals and so still end at 1e22: as floats they would silently lose digits of money. That is a known issue, as is
a quotient's sixteenth place. A recursive query that starts with `extract(epoch ...)` and divides it needs a cast to `numeric`, like any decimal.
