import tomllib

import psycopg
import pytest

from cluster import wait_until


class Access:
    """What a client needs to reach the first coordinator of `cluster`."""

    def __init__(self, cluster):
        self.cluster, self.coordinator = cluster, cluster.coordinators[0]
        self.authority = cluster.dir / "credentials" / "authority.pem"
        self.admin, self.reader = tomllib.loads((cluster.dir / "credentials" / "passwords.toml").read_text()).items()
        self.host, self.port = self.coordinator.host, int(psycopg.conninfo.conninfo_to_dict(cluster.url)["port"])

    def connect_as_reader(self):
        return self.cluster.connect(user=self.reader[0], password=self.reader[1])

    def running(self, marker):
        """The ids of the running queries whose text holds `marker`."""
        sql = "SELECT id FROM system.queries WHERE state = 'running' AND strpos(sql, %s) > 0"
        return [id for (id,) in self.cluster.sql(sql, [marker])]

    def wait_running(self, marker):
        wait_until(lambda: self.running(marker), f"the query {marker} to run")

    def wait_freed(self, marker):
        wait_until(lambda: not self.running(marker), f"the query {marker} to end", timeout=10)
        wait_until(lambda: not any(node.instances() for node in self.cluster.workers), "idle workers", timeout=10)


@pytest.fixture(scope="module")
def access(cluster):
    return Access(cluster)


@pytest.fixture
def endless(request):
    """A query that runs until it is stopped, marked with the test's name."""
    return f"SELECT max(n / 7) AS {request.node.originalname} FROM generate_series(1, 1000000000000) AS g(n)"
