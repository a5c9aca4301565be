# Sizes and two settings missed another coordinator's last commit

**How it showed.** For half a second a new table had no size, a new role or resource group did not exist, and `set_config('role')` passed after a `REVOKE`. An outside test of the catalog found it at c10d57bf.

**Cause.** They went by the cached catalog.

**Fix.** They read it first, as `SET ROLE` does. So does `set_config` of the resource group.

**Test.** `tests/test_session_and_catalog.py`.

**Cost.** One read of the catalog each, so they fail while it is down.
