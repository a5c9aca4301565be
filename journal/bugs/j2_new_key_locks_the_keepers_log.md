# A change of `node.key` locked the keepers' log

**How it showed.** The key was changed as the manual says. When the catalog's disks were lost later, no key opened the keepers' log. An outside test of the keepers found it in 0.2.0.

**Cause.** A coordinator read the key once, at its start. And keepers got a checkpoint under a new key only at the next repair, or after 1,000 entries.

**Fix.** The coordinator follows the file, as it does for TLS. The store's record of the term says under which outer key its checkpoints are. A coordinator begins a ballot if its own differs:
once after a start or a change, and whenever its certificate is the later one (`has_another_key`). So coordinators with different keys settle on the newest. Each logs when the log opens with its key.

**What failed.** On paper, a secret that no renewal changes. Existing credentials have none that coordinators know and workers do not, but for `users.toml`, which changes more often.

**Elsewhere.** Nothing else that is stored depends on `node.key`.

**Test.** `tests/test_keepers_key.py`. The simulation has no cipher, and the protocol is unchanged.

**Cost.** One repair for each change of key. The term's record has a new field from feature version 7 on. Until then, each start of a coordinator costs a repair.
