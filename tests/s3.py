"""Real S3 servers for tests, which check signatures. `S3` is s3s-fs, which keeps each object as a file that a test can
make or spoil. `Minio` also keeps S3's conditional writes and encryption."""

import contextlib
import hashlib
import socket
import ssl
import subprocess
import urllib.request
from pathlib import Path

from cluster import free_port, wait_until

BUCKET = "berth"
SERVER = Path(__file__).resolve().parent.parent / "scripts/s3-server"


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


class Minio(S3):
    """With TLS, without which it takes no customer's key. Its objects are no files, so `path` is of no use."""

    def start(self):
        certificates = self.root / "certs"
        certificates.mkdir(exist_ok=True)
        self.certificate = certificates / "public.crt"
        extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
        request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=tests", *extensions]
        files = ["-out", self.certificate, "-keyout", certificates / "private.key"]
        subprocess.run([*request, *files], check=True, capture_output=True)
        self.environment |= {
            "AWS_ENDPOINT_URL": f"https://127.0.0.1:{self.port}",
            "AWS_CA_BUNDLE": str(self.certificate),
        }
        self.process = subprocess.Popen([SERVER, self.root, str(self.port)], stdout=subprocess.DEVNULL)
        wait_until(self._serves, "MinIO to serve")

    def put(self, path, body, *headers):
        """A signed request to a bucket or an object."""
        keys = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format(**self.environment)
        headers += (f"x-amz-content-sha256: {hashlib.sha256(body.encode()).hexdigest()}",)
        flags = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", keys, "--cacert", self.certificate]
        flags += ["--noproxy", "*", "--data-binary", body, *(f"-H{header}" for header in headers)]
        subprocess.run(["curl", "-sSf", "-XPUT", *flags, f"https://127.0.0.1:{self.port}/{path}"], check=True)

    def _serves(self):
        assert self.process.poll() is None, "MinIO has ended"
        health, trust = (
            f"https://127.0.0.1:{self.port}/minio/health/cluster",
            ssl.create_default_context(cafile=self.certificate),
        )
        with contextlib.suppress(OSError), urllib.request.urlopen(health, timeout=5, context=trust):
            return True
