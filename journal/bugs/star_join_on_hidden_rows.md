# A star join computed a role's expressions on hidden rows

**How it showed.** Under a policy with a subquery, or through a view with a join, a sum overflowed exactly if a hidden row met a test of the role's choice. Twenty queries gave a hidden amount. An outside test of SQL and policies found it. 0.2.0 has it too.

**Cause.** Facts are also grouped before their dimensions once the tree has been placed, and barriers are gone by then. So the grouping went below the policy's join. Its guard asked only whether an error was likely.

**Fix.** Placing a barrier notes the scans below it. Their rows are grouped early only by keys and measures that cannot fail. The other rewrite of placed trees, the join filter, compares only columns.

**Test.** `tests/test_hidden_facts.py` sets five traps in ten forms of query, with the plans of large tables forced.

**Cost.** For such a role, a query whose keys or measures do arithmetic, or cut a time to its period, joins before it groups.
