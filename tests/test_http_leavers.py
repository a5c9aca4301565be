"""An HTTP client that has gone, or has stopped reading, holds nothing for long."""

import base64
import json
import socket
from urllib.parse import urlparse

import pytest

from cluster import wait_until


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
