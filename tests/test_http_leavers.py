"""An HTTP client that has gone, or has stopped reading, holds nothing for long."""

import base64
import json
import select
import socket
from urllib.parse import urlparse

import pytest

from cluster import wait_until
from test_logins_and_audit import frame


def send(cluster, sql, more=""):
    login, address, body = urlparse(cluster.url), urlparse(cluster.coordinators[0].http), json.dumps({"sql": sql})
    basic = base64.b64encode(f"{login.username}:{login.password}".encode()).decode()
    head = f"POST /v1/sql HTTP/1.1\r\nHost: berth\r\nAuthorization: Basic {basic}\r\nContent-Type: application/json"
    client = socket.create_connection((address.hostname, address.port))
    client.sendall(f"{head}\r\nContent-Length: {len(body)}\r\n\r\n{body}{more}".encode())
    return client


@pytest.mark.parametrize("more", ["\r\n", "GET /healthz HTTP/1.1\r\nHost: berth\r\n\r\n"], ids=["line end", "request"])
def test_a_disconnect_behind_more_bytes_cancels_the_query(start_cluster, more):
    cluster, sql = start_cluster(workers=1), "SELECT max(n % 7) FROM generate_series(1, 1000000000000) AS g(n)"
    running = lambda: cluster.sql("SELECT 1 FROM system.queries WHERE state = 'running' AND sql = %s", [sql])
    with send(cluster, sql, more):
        wait_until(running, "the query to run")
    wait_until(lambda: not running(), "the query to end", 10)


def test_an_unread_reply_is_let_go(start_cluster):
    cluster = start_cluster(workers=1)
    reserved = lambda: cluster.coordinators[0].metric("berth_coordinator_reserved_bytes")
    with send(cluster, "SELECT repeat('x', 200) || n FROM generate_series(1, 150000) AS g(n)") as client:
        assert client.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200" and reserved() > 20e6
        wait_until(lambda: reserved() < 1e6, "the reply to be dropped", 90)


def test_a_reply_that_gets_no_window_is_let_go(start_cluster):
    """The client reads its socket, and answers pings."""
    cluster = start_cluster(workers=1)
    reserved = lambda: cluster.coordinators[0].metric("berth_coordinator_reserved_bytes")
    login, address = urlparse(cluster.url), urlparse(cluster.coordinators[0].http)
    basic = b"Basic " + base64.b64encode(f"{login.username}:{login.password}".encode())
    head = b"\x83\x86\x04\x07/v1/sql\x01\x01x\x0f\x10\x10application/json\x0f\x08" + bytes([len(basic)]) + basic
    body = json.dumps({"sql": "SELECT repeat('x', 200) || n FROM generate_series(1, 150000) AS g(n)"}).encode()
    with socket.create_connection((address.hostname, address.port)) as client:

        def reserved_after_reading():
            while select.select([client], [], [], 0)[0]:
                header = client.recv(9, socket.MSG_WAITALL)
                payload = client.recv(int.from_bytes(header[:3]), socket.MSG_WAITALL)
                if header[3] == 6:
                    client.sendall(frame(6, 1, 0, payload))
            return reserved()

        client.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b""))
        client.sendall(frame(1, 4, 1, head) + frame(0, 1, 1, body))
        wait_until(lambda: reserved_after_reading() > 20e6, "the reply to be made")
        wait_until(lambda: reserved_after_reading() < 1e6, "the reply to be dropped", 120)
