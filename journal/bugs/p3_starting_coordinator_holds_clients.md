# A coordinator that started without etcd held its clients

**How it showed.** A client that named two coordinators waited 47 s on the first, though the second was well.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** It listened on its ports before it opened the catalog.

**Fix.** It binds them first, so a taken port is still named at once, and listens only when the catalog is open.

**Test.** `faults/test_delays.py`.

**Cost.** A client that comes during a start is refused, where it used to wait. Only the log says why.

**What failed.** Nothing.
