# `ON CONFLICT ... RETURNING` gave its rows in another order

**How it showed.** A tester of the clients found it. Django's `bulk_create(update_conflicts=True)` and Sequelize's `bulkCreate` match the returned rows to their objects by position.
They came sorted by key, so each object got another's values, and its `save()` committed them.

**Cause.** The join with the table, and the window that finds a repeated key, reorder the rows. Nothing put them back.

**Fix.** With a `RETURNING`, the proposed rows are numbered, and the result is sorted by that number (`sql/src/resolve/change/insert.rs`). That holds for any source, since Django sends its rows through `unnest`.

**Test.** `tests/slt/upsert_order.slt`.

**Cost.** One sort, and a source other than `VALUES` passes through one worker. Only with both `ON CONFLICT` and `RETURNING`, whose rows must fit in memory anyway.
