"""A log that takes no lines stops no node."""

import os

from cluster import wait_until

LOGINS = 700


def test_a_coordinator_serves_while_its_audit_file_hangs(start_cluster, tmp_path):
    os.mkfifo(pipe := tmp_path / "audit")
    with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as audit:
        cluster = start_cluster(workers=1, flags=["--coordinator-set", f"audit-file={pipe}"])
        for _ in range(LOGINS):
            cluster.connect(connect_timeout=30).close()
        lines = bytearray()
        wait_until(lambda: lines.extend(audit.read() or b"") or lines.count(b"\n") >= LOGINS, "the lines that waited")
    assert len(lines) > 1 << 16, "they all fitted in the pipe"
