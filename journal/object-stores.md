# Object stores

**Problem.** S3 lived in `backup`, which imports `storage`, so cold data could not use it. `lake` imported `backup` for it, and had retries and a reading of errors of its own:
20 s and 100 tries against 10 s and 10, and a search for `403 Forbidden` in one but not the other. Both took every reply that they did not know for an outage.
`storage` did the opposite, and took every failed read for damage.

**Chosen.** One crate, `objects`, with one client, one policy of retries and one `Failure`.

## What a failure means

| Option | Verdict |
|---|---|
| Search the error's text | Was there. A 301 and an expired token asked for another try, for ever |
| The library's kinds alone | It has none for a 301, a 400 or a missing bucket |
| Its kinds, then the status and S3's code | Chosen. What is not understood is an outage, which tells nothing of the object |

A wrong guess: that a 403 is always the store's. A restarted worker of a test had no keys, and asked its machine's metadata service, which refused. That ended the whole backup, where other workers had taken over before.
Only the store's own 401, 403 and 404 count now. The test had hidden that this worker never copied anything, so it keeps its keys.

A reply to `HEAD` has no body, so an expired token there is a bare 400, and gets `22023` in place of `42501`.

The store that injects faults has one that ends a body early with no error. A backup compared such a part with the file's hash, and would have called the file damaged. It now counts the bytes.

## Unreachable in `storage`

| Option | Verdict |
|---|---|
| Another code, such as `53000` | A worker's drivers take that for a wait for memory, and a supervisor for a busy worker |
| An error type of its own for reads | It would pass through the scans' state machines, seals and lookups, and any `?` into the common error would lose it |
| A `ReadFailure` in the common error, which stays on its node | Chosen. `calls_for_repair` matches it, and coordinators of any build see the `58000` that they retry elsewhere |

On a worker's own disk the default is the other way round from a store's: an unknown error is damage, since a copy that is not repaired is lost unseen.
Only limits of the process, and errors of the way to the disk, are spared. Parsers take bytes that they do not get for damage, so `Segment::parse` keeps the read's own error.
The listings of packs make the same distinction. Before, one `ENOMEM` at a start set a sound pack aside and left its rows out. Now that start fails, and a scrub passes on.

## Odd keys

The library fails a page at a key with `//`, `.`, `..` or a control character, and drops a first slash.

| Option | Verdict |
|---|---|
| Leave them out of the page | A load would pass over rows in silence, and an export would find its place empty |
| Read them | The library cannot name them, and URLs' own rules remove `.` and `..` |
| List a stand-in, and refuse it by its name if it comes to be read | Chosen |

At first a part `.` or `..` counted as a hidden name, so a folder was read without the rows of `a/./b.csv`. Such a part, like an empty one, may now also stand for no folder.

## A customer's key

The library's copy that must not overwrite is an upload of one part, which lacks the key for its source.
Headers for every request of a client would also go with the upload's start and end. A plain copy with `If-None-Match` would overwrite on a store that ignores that.
So the headers are added to that one request, which is signed again. MinIO did not refuse the request without them, so the tests' proxy applies S3's rule.

## Prefixes

Up to 0.2.1 a backup's prefix was percent-encoded, and tidied.

| Option | Verdict |
|---|---|
| Go on under the encoded name wherever it has backups | The bug would last for just those whom it has hit |
| Move them | Terabytes, and no way back to 0.2.1 |
| One view of both, file by file | A new backup would count on files under the old name, and a prune's notes would lie where 0.2.1 does not look |
| One series of backups, each whole under one name | Chosen. A prune chooses among all, and collects under each name by itself |

Until feature version 8, new backups go to the encoded name, since workers of 0.2.1 look nowhere else. The first backup after that copies everything.

An address that is itself the encoded name of another shared that one's backups, and either could prune the other's.

| Option | Verdict |
|---|---|
| Refuse such an address | It worked in 0.2.1 |
| Keep it under its own encoded name | The bug would last for it |
| Mark each backup | A prune would have to spare the files of backups that it does not list |
| The first backup claims an unused prefix, by one object | Chosen. The other address passes over a claimed prefix, and this one adds nothing to an unclaimed one that has backups, and prunes nothing there |

A backup under another customer's key failed only if it met an earlier file, which the first under a new name never does, nor one of other tables. Each backup now looks at the newest finished one first.

## The tests' servers

Of 50 races to create one object, s3s-fs 0.14.1 had none with exactly one winner, and MinIO had all. Garage 2.2.0 ignores conditions, and SeaweedFS 4.18 timed out.
`objects/tests/rules.rs` holds MinIO and a folder to the same rules, in 5 s. Debian has no such server, so MinIO comes from conda-forge (33 MB).
s3s-fs stays for the tests that make and spoil objects as files. None of this is AWS.
