# A union's arms were read by the union's names

**How it showed.** A filter tested a table's column in place of an output, or two columns changed places, and writes stored that. It took a union
that lost all arms but one (b14) or its first (y2), or one inside another with wider decimals or an `ORDER BY` (y1). Outside comparisons with PostgreSQL found them.

**Cause.** A union's arms match by position. Three of DataFusion's rules take them to match by name: one reads the last arm by the union's names,
one copies a projection onto each arm, and one names the union after whichever arm is first.

**Fix.** A union and all its arms have the same made-up names, which nothing else has ([sound rules](../sound-rules.md)). So have a recursive query's terms.

**Test.** `tests/slt/colliding_names.slt`, and `tests/sql/test_optional_rules.py` at random.

**Cost.** None beyond that pass.
