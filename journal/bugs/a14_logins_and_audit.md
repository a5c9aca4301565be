# Eight small breaches of logins, the audit log and what a role sees

A reader who wrote none of the code found them at fcc8f3c. **How it showed**, the **cause**, and the **fix** of each:

| Seen | Cause | Fix |
|---|---|---|
| 5,140 wrong guesses were checked in 8 s | A right login wiped the count, and a dashboard shared the guesser's name and address | Only time forgives, one guess a minute. Only a wrong one is followed by a pause |
| A token bought a new one, which outlived the logout | Any login could ask for one | A token gets itself back |
| No audit line for a refusal in Parse or Describe | Only running a statement logged one | `Session::audited` is around all three |
| No line for a forged token | Only passwords were logged | It is a failed login, under the name that it claims |
| DDL beside a label that was taken was logged as certain | The commit reports success, and makes nothing | A commit says whether it was a repeat, which logs no change |
| Describe gave any table's columns | It had no check | It names its tables, which must be listed for the role |
| A new role saw the queries of a dropped namesake | Records had only the name | Queries, sessions, dashboards and statistics have the role's id |
| `system.views` showed others' views and errors | It was filtered by the fact table | [As for v4](v4_view_error_shows_forbidden_rows.md) |

**Test.** `tests/test_logins_and_audit.py`, with one test for each of the first seven.

**Cost.** A role's Describe reads the catalog once more. Four records that coordinators exchange have a new field. During a rolling upgrade, a role does not see its
own queries on coordinators of the build before.

**What failed.** At first every try booked its pause ahead, and a right one gave it back when it had been checked. Right logins that overlapped then held each other's
pauses, and most were refused for minutes after the last wrong guess. Tries now wait in a queue and book nothing.
Then `tests/fuzz` crawled: its damaged SCRAM messages counted as guesses, which its right logins no longer wiped. A message that is refused before its proof is checked is no guess now, and has a test of its own.
