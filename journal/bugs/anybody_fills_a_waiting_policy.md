# Any role that may create tables can supply a waiting policy's table: still open

**How it showed.** A table and the table that its policy reads were dropped, and only the first was brought back. A plain role's error named the other. She made a table of that name, and read every row.
An outside test of rights found it. 0.2.0 has it too.

**Cause.** `PolicyCondition::check` asks only for the name and the columns, and not who made the table.

**Fix.** None has been tried. To take such a name could need the rights of the waiting table's owner.

**Test.** `test_a_reader_cannot_supply_the_table_that_a_policy_waits_for` in `test_open_leaks.py`, as a known bug.
