# Connections without a login filled a coordinator, and kept real logins out

**How it showed.** 900 HTTP/2 connections, each with 64 requests under wrong passwords, took a coordinator with 1 GiB of `memory` to 3.7 GiB. Beside 2,000 of
them, a first login took 49 s.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Every request waited in one queue for two turns at deriving keys, with its headers and copies of its password. Nothing counted those.

**Fix.** A connection may have 96 KiB of headers waiting for their logins, and further requests get `53000` at once. Until one of its logins has been right, its
requests are checked one at a time. Only the first of each address waits for a turn. So a login waits for one check of each other address, and at worst for one of
each connection from its own.

**Test.** `test_strangers_with_many_streams_hold_little_and_keep_nobody_out` in `tests/test_logins_and_audit.py`, with long passwords from another address and
short ones from the same.

**Cost.** One address derives one key at a time, where it had two: about 500 first logins a second over HTTP. A password that has matched before needs none.
