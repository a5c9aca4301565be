# An HTTP/2 reply that got no window was held for ever

**How it showed.** It was a known issue, left by the fix for unread replies.

**Cause.** That fix watches the socket, which such a client keeps reading.

**Fix.** A reply of over 128 KiB is handed to the connection in pieces, and is dropped if none is taken for a minute.

**Test.** `test_http_leavers.py`.

**Cost.** A large reply is copied once more. Up to 128 KiB of each stay, charged to their user, until the stream is closed.
