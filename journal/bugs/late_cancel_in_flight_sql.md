# A late cancel in Flight SQL may have committed

**Found by** comparing the manual's pages. No code was changed.

A gRPC cancel or deadline ends the call in the client's own library, which reports `CANCELLED` without waiting for the server. The server sees the same as when a connection is lost, perhaps after the commit.
So no server can make that status mean "not committed". It is no error of Berth's, and is to be taken as a lost connection: repeat the load with its label.
