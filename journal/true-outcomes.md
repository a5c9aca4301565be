# Three reports of success that were false

## A write was listed by its read

Only queries had records, and a write is a query whose rows the session stores. So an `INSERT ... SELECT` that got `23505` at its commit was "Finished" with 100 rows, and one that
failed after 8 s for too few replicas was "Finished, 4.8 ms". `COPY` had no record.

- A second record for the write would list each statement twice, one of them wrongly.
- Correcting the record afterwards would leave it "Finished" for as long as the commit takes, and wrong in the metrics.
- Keeping every record open until the commit has no bound: a batch may have a million statements, and the open records are the list by which leases are renewed.

So the session keeps only its last write open, and ends that with the commit. For the earlier ones it keeps weak references, by which they are corrected if the transaction fails.
The metrics count a statement when it ends, and are not corrected. A plain `INSERT` gets a record only if it fails: at 30,000 a second they would push all else out of the list within a second.

## A label of another table

Labels were shared by all tables, so an hourly job that loaded two tables under the hour's name lost the second, with exit status 0.

- A label for each table would let that job work. But a label names a transaction, which may load several tables, and labels that are stored already would stop matching, so a repeat across the upgrade would load twice.
- Remembering only the first table would still lose the second of a transaction that loads `a` and `b`, after one that loaded `a`.
- A digest of the set of tables, 9 bytes for each label, compared at the commit. Chosen. It goes by names, since a restore, a `TRUNCATE` and `--create` all give new ids.

## A backup in another store

A statement's options were laid over the node's `AWS_*` variables one by one, and the library prefers `AWS_ENDPOINT_URL_S3` to `AWS_ENDPOINT_URL`. With the first on the nodes and the
second on the command, all 5 objects went to the nodes' store. The node's session token was also sent with the command's keys. Clearing that one variable would have left the same fault
for regions and tokens, so settings now replace each other in groups, in one function that `berth load` uses too.
