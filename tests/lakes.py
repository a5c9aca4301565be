"""What the tests of the lake share: a cluster beside an S3 server, and a proxy that makes that server misbehave."""

import contextlib
import functools
import http.client
import http.server
import socket
import threading

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from cluster import Cluster
from s3 import S3

REFUSALS = {
    "throttle": (503, "SlowDown"),
    "denied": (403, "AccessDenied"),
    "no bucket": (404, "NoSuchBucket"),
    "late": (504, "GatewayTimeout"),
    "moved": (301, "PermanentRedirect"),
    "expired": (400, "ExpiredToken"),
    "wrong region": (400, "AuthorizationHeaderMalformed"),
    "busy keys": (400, "ThrottlingException"),
    "slow upload": (400, "RequestTimeout"),
}


class Proxy(http.server.ThreadingHTTPServer):
    """`fault(method, path)` may give "cut", one of `REFUSALS`, "lost" for a reply that never comes, or the body of a
    200 for which the store does nothing. `requests` has each method, path and bytes sent.
    `refused` has a function for each refused request, which has the store carry it out after all."""

    request_queue_size = 256

    def __init__(self, store):
        super().__init__(("127.0.0.1", 0), _Forwarder)
        self.store, self.tags = store, {}
        self.environment = store.environment | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}"}
        self.reset()

    def reset(self):
        self.fault, self.requests, self.refused = lambda method, path: None, [], []

    def ask_store(self, *request):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.store.port)) as store:
            store.request(*request)
            reply = store.getresponse()
            return reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read()

    def handle_error(self, *_):
        """A node that gives a request up closes its connection."""


class _Forwarder(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        ask_store = functools.partial(self.server.ask_store, self.command, self.path, sent or None, dict(self.headers))
        fault = self.server.fault(self.command, self.path)
        if fault in REFUSALS:
            status, code = REFUSALS[fault]
            self.server.refused.append(ask_store)
            headers = {"x-amz-bucket-region": "eu-north-1"}
            body = f"<Error><Code>{code}</Code><Message>Refused</Message></Error>".encode()
        elif isinstance(fault, bytes):
            status, headers, body = 200, {}, fault
        elif self.command == "DELETE" and not self.has_tag(self.headers.get("If-Match")):
            status, headers, body = 412, {}, b"<Error><Code>PreconditionFailed</Code></Error>"
        elif self.lacks_key_of_source():
            status, headers, body = 400, {}, b"<Error><Code>InvalidRequest</Code></Error>"
        else:
            status, headers, body = ask_store()
            if self.command in ("HEAD", "PUT") and status == 200:
                self.server.tags[self.path] = headers.get("etag")
        self.server.requests.append((self.command, self.path, len(body)))
        if fault == "lost":
            return self.connection.shutdown(socket.SHUT_RDWR)
        self.send_response_only(status)
        for name, value in ({"content-length": len(body)} | headers).items():
            if name != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body[: len(body) // 2] if fault == "cut" else body)
        if fault == "cut":
            self.connection.shutdown(socket.SHUT_RDWR)

    def lacks_key_of_source(self):
        """S3 copies what a customer's key has encrypted only if that key is given for the source too, and signed."""
        signed = self.headers.get("Authorization", "")
        is_copy = "x-amz-copy-source" in signed and "x-amz-server-side-encryption-customer-key" in signed
        return is_copy and "x-amz-copy-source-server-side-encryption-customer-key" not in signed

    def has_tag(self, tag):
        """S3 checks the condition of a delete, and this store does not."""
        return tag in (None, self.server.tags.get(self.path))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def cluster_with_s3(folder, **options):
    """Its `store` is an S3 server, which its nodes reach through its `proxy`."""
    with S3(folder / "s3") as store, Proxy(store) as proxy, pytest.MonkeyPatch.context() as patch:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        for name, value in proxy.environment.items():
            patch.setenv(name, value)
        try:
            with Cluster(folder / "cluster", **options) as cluster:
                cluster.store, cluster.proxy = store, proxy
                # Without keys, one that is restarted would ask the machine's metadata service for some.
                for node in cluster.nodes:
                    node.environment = proxy.environment
                yield cluster
        finally:
            proxy.shutdown()
        assert not cluster.panics()


@contextlib.contextmanager
def iceberg_catalog(folder):
    """With one namespace, `n`."""
    with SqlCatalog("lake", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}") as catalog:
        catalog.create_namespace("n")
        yield catalog


def parquet(path, columns, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, **options)
    return path


def text(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return path


def numbered(folder, files, rows, **options):
    """Files whose `n` counts from 0. Returns the count and the sum of that."""
    for file in range(files):
        numbers = pa.arange(file * rows, (file + 1) * rows)
        parquet(folder / f"{file:04}.parquet", {"n": numbers, "word": numbers.cast(pa.string())}, **options)
    return [(files * rows, sum(range(files * rows)))]


def failure(db, sql):
    """The SQLSTATE and the message, as one text."""
    with pytest.raises(psycopg.Error) as caught:
        db.execute(sql)
    return f"{caught.value.sqlstate} {caught.value.diag.message_primary}"
