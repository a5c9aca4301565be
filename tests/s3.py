"""A real S3 server for tests: s3s-fs, which checks signatures and keeps each object as a file."""

import contextlib
import socket
import subprocess
from pathlib import Path

from cluster import free_port, wait_until

BUCKET = "berth"


class S3:
    """`with S3(folder) as s3:`. `s3.environment` has the variables that a client needs."""

    def __init__(self, folder):
        self.root, self.port, self.process = Path(folder), free_port(), None
        (self.root / BUCKET).mkdir(parents=True)
        self.environment = {
            "AWS_ACCESS_KEY_ID": "tester",
            "AWS_SECRET_ACCESS_KEY": "not-much-of-a-secret",
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.port}",
            "AWS_REGION": "us-east-1",
        }

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()

    def start(self):
        keys = self.environment["AWS_ACCESS_KEY_ID"], self.environment["AWS_SECRET_ACCESS_KEY"]
        flags = ["--host", "127.0.0.1", "--port", str(self.port), "--access-key", keys[0], "--secret-key", keys[1]]
        self.process = subprocess.Popen(["s3s-fs", *flags, self.root], stdout=subprocess.DEVNULL)
        wait_until(self._listens, "the S3 server to listen")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def url(self, key):
        return f"s3://{BUCKET}/{key}"

    def path(self, key):
        """Where the server keeps the object, or the objects with this prefix."""
        return self.root / BUCKET / key

    def _listens(self):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port), timeout=1):
            return True
