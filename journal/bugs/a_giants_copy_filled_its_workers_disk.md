# A giant's copy made its worker refuse all rows

**Who found it.** A reproduction from outside, after reading the change that made [those copies stand by size](../large-read-replicas.md). In 0.3.0 only reads could have caused it.

**How it showed.** A giant had 2.2 GB of rows in 1.2 GB of files, and another worker an empty disk of 2.4 GB. That one copied it, and then refused every `INSERT` with `53100` for 100 s. The copy expired, and was fetched again.

**Cause.** A copy was begun if its rows would fit uncompressed. But the disk's reserve is as large as its largest replica, so a copy takes twice its files.

**Fix.** Once a worker has the list of files, it fetches them only if it has room for twice their bytes, and for what the copy must leave free.

**What else was weighed.** Asking for twice the uncompressed rows is one line. But Monday's giant has 15 GB of rows in 2.3 GB of files, and would get no copy on a disk of 24.

**Test.** `test_a_copy_is_not_made_where_it_would_fill_the_disk`.

**Cost.** A worker without room asks the voters for that list again whenever it is asked to follow. Rows that are not yet sealed count only once, uncompressed.
