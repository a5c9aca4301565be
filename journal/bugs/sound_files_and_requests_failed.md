# Sound files and requests failed

**Found by** reproductions from outside: with other programs' files, a proxy before MinIO, and a newcomer's feeds. None gave a wrong row.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One `400 RequestTimeout` failed a backup or an export, and `ThrottlingException` a query | The library repeats no 400, and only some callers did | Every client takes such a reply for a 503, and so repeats it with pauses | `tests/test_s3_replies.py` |
| An object whose `Content-Disposition` was not ASCII got `58000` | The library refuses such a header | It is dropped from the reply | `tests/test_s3_server.py` |
| With a checksum, each export to one file of MinIO got `22023` | The copy in parts demanded checksums that the store does not compute | That copy sends no bytes, and asks for none | `tests/test_s3_server.py` |
| In a bucket with versions, pruned backups were listed for good, and each made later prunes wait | MinIO lists a folder that has only delete markers | A backup is a folder with a file. Their files are listed, about three for each | `tests/test_s3_server.py` |
| Polars' `Int128` was a panic, even if it was ignored | The library panics on that type in Arrow's schema | It is refused by name. The other columns keep their types from that schema, since a duration would otherwise lose its unit | `tests/test_parquet_values.py` |
| A map whose keys were no text counted as damage | Arrow's writer of JSON takes only text | Keys become text first | `tests/test_parquet_values.py` |
| `--create` with `--operation` always failed | The operation became a column of the table | It is left out | `tests/test_feeds_in_files.py` |
| Deletes without a header failed if the version was a large number | That field was read as a date | It has its column's type | `tests/test_feeds_in_files.py` |
| A feed's NULL or unknown operation was refused without its line | Both were checked after decoding, which alone knows the lines | The decoder checks them | `tests/test_feeds_in_files.py` |

**Cost.** A store that keeps answering with such a 400 fails a statement after 20 s, and no longer at once.
