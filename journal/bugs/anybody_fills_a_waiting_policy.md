# Any role that may create tables could supply a waiting policy's table

**How it showed.** A table and the table that its policy reads were dropped, and only the first was brought back. A plain role's error named the other. She made a table of that name, and read every row.
An outside test of rights found it. 0.2.0 has it too.

**Cause.** `PolicyCondition::check` asks only for the name and the columns, and not who made the table.

**Fix.** The policy is [unbound](../rights-of-the-past.md#what-cannot-be-bound-by-identity-is-closed) from a table that is dropped.

**Test.** `test_a_reader_cannot_supply_the_table_that_a_policy_has_lost` in `test_unbound_rights.py`.
