# A batch of updates got a false `23505` in the hour that the clocks skip

**Who found it.** A tester of the clients, after reading which parameters tell a batch's runs apart.

**How it showed.** The key was a `TIMESTAMPTZ`, and the driver sent local times. 02:30 and 03:30 were one instant, so one round replaced a row twice.

**Cause.** A conversion was looked for only in casts, and `=` between a local time and an instant has none.

**Fix.** Beside an instant, a date or a local time tells runs apart only in a zone of one offset.

**Test.** `test_two_local_times_may_name_one_row`.

**Cost.** In other zones, such runs go one by one, unless another column of the key tells them apart or they only overwrite or delete.
