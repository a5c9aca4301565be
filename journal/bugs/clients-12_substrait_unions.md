# Substrait's unions mixed up their columns

**How it showed.** A nested union swapped an arm's columns, and a subquery read a nearer union's column of the same name.
An outside test of clients and plans found it at c10d57bf.

**Cause.** A union's columns had bare names.

**Fix.** As in [clients-9](clients-9_substrait_pairs_by_name.md).

**Test.** `plans/test_substrait_values.py`.

**Cost.** None.
