# `DateStyle=NonEuropean` was refused

**How it showed.** A login with it failed, though it means `MDY`.

**Cause.** The setting had a list of whole spellings, which lacked it.

**Fix.** Its value is read as a list of words, and each must name a part of `ISO, MDY`.

**Test.** `test_a_setting_at_login_is_obeyed_or_refused` in `tests/clients/test_described_types.py`.

**Cost.** None.
