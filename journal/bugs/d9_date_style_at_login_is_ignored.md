# A setting that Berth lacks was ignored at login

**How it showed.** With `PGDATESTYLE='ISO, DMY'`, `01/02/2024` was loaded as January 2. Asked for `serializable` at login, a session got `READ
COMMITTED`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Every setting of the startup message that could not be had was passed over, for the sake of those that drivers send unasked.

**Fix.** Only settings that no answer depends on are passed over, such as the planner's and the log's. Any other refuses the login, with the error
that `SET` gives.

**Test.** `tests/clients/test_described_types.py`.

**Cost.** A client that asks for such a setting cannot connect until it stops asking.
