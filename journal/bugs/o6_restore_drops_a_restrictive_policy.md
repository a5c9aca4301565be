# A restore dropped a restrictive policy

**How it showed.** A table was restored where the group of its restrictive policy was missing. The policy went, the grant stayed, and the group's later member read a secret row.
An outside test of the operator's tools found it at c10d57bf.

**Cause.** A restored access list loses the roles that do not exist, and a policy goes with its last role.

**Fix.** Such a policy is restored for `PUBLIC`, with a notice. A refusal would have kept the rows from an operator who needs them. A role of the backup that exists here, but outside its group, is bound by name. The catalog refuses any commit that would still drop one.

**Elsewhere.** `DROP ROLE` took the policy from a table in the recycle bin, and `UNDROP` then opened its rows. It is refused while the group has members.

**Test.** `tests/test_restored_rights.py`.

**Cost.** None.
