import os
import subprocess
import sys
from pathlib import Path

import psycopg
import pytest


@pytest.fixture(scope="module")
def url(cluster):
    """For a tool to connect with. The cluster has a small table, `ports`."""
    cluster.sql("DROP TABLE IF EXISTS ports CASCADE")
    cluster.sql("""CREATE TABLE ports (id INTEGER PRIMARY KEY, code TEXT NOT NULL, depth NUMERIC(5, 2),
                                       opened DATE, seen TIMESTAMPTZ, busy BOOLEAN, cranes BIGINT, wind FLOAT8)""")
    cluster.sql("""INSERT INTO ports VALUES (1, 'OSL', 11.5, '1901-02-03', '2026-01-02 03:04:05+00', true, 7, 1.5),
                                            (2, 'RTM', 24, '1872-01-01', NULL, false, 120, NULL)""")
    return cluster.url.replace("postgres://", "postgresql://")


@pytest.fixture(scope="module")
def login(url):
    return psycopg.conninfo.conninfo_to_dict(url)


@pytest.fixture
def run():
    """Runs a program, of the tools' environment if that has it, and returns what it printed."""

    def run(*command, **variables):
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        environment = os.environ | {"PATH": path} | variables
        done = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    return run
