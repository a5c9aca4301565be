# Four cases that the last fixes of repeats, rights and sets miss or cause: open

An outside test of those fixes found them. None has a test in the project, and no fix has been tried.

| How it shows | Cause |
|---|---|
| A repeat doubles its load if its transaction refills the table from a safety copy by a query that also reads an older table, as `kept JOIN dim` does | `copies_its_load` asks that all sources may have the load. One that was not written since should be left out, and not clear the others |
| An old transaction reads truncated rows that were hidden, if their policy is dropped and a wider one gets its name | `check_rules_of_old_forms` knows policies by name |
| An old transaction gets a false `40001` if one of its tables was altered or truncated, and a policy or a membership that does not bind its reader has changed too | The same check compares all policies and all roles. It stays, since it ends a leak |
| In a recursive term, `array_agg` over a set in a join or a union gets `0A000` if its argument has a correlated subquery with a `LIMIT` or a set | Items are numbered there to keep their order. It stays, since the order was wrong without it |
