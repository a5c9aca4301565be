"""Writers that commit numbered batches to the same buckets, and readers that check each version they see."""

import itertools
import threading
import time

import psycopg

ROWS = 16
TABLES = [
    "CREATE TABLE orders (id BIGINT, batch BIGINT) WITH (buckets = 24, colocate_with = 'sales')",
    "CREATE TABLE lines (id BIGINT, batch BIGINT) WITH (buckets = 24, colocate_with = 'sales')",
    "CREATE TABLE days (batch BIGINT) WITH (replicated = true)",
]
# A batch that is in one table and not another, in part or twice, gives a row with other counts.
READ = """
    SELECT batch, count(*), count(o), count(l), count(d) FROM (
        SELECT coalesce(o.batch, l.batch) AS batch, o.id AS o, l.id AS l, NULL::BIGINT AS d
        FROM orders o FULL JOIN lines l ON o.id = l.id AND o.batch = l.batch
        UNION ALL SELECT batch, NULL AS o, NULL AS l, batch AS d FROM days
    ) t GROUP BY batch"""


class Batches:
    """`with batches.running():` keeps writers and a reader busy on every coordinator."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.numbers = itertools.count()
        self.confirmed, self.refused = set(), set()
        self.errors, self.breaches = [], []
        self.commits_by_writer = {}
        for statement in TABLES:
            cluster.sql(statement)

    def commit(self, connection):
        batch = next(self.numbers)
        rows = ", ".join(f"({row}, {batch})" for row in range(ROWS))
        try:
            connection.execute(
                f"INSERT INTO orders VALUES {rows}; INSERT INTO lines VALUES {rows};INSERT INTO days VALUES ({batch})"
            )
        except psycopg.Error as error:
            if error.sqlstate not in (None, "40003"):
                self.refused.add(batch)
            raise
        self.confirmed.add(batch)

    def check(self, connection):
        confirmed, refused = set(self.confirmed), set(self.refused)
        rows = connection.execute(READ).fetchall()
        seen = {row[0] for row in rows}
        assert not [row for row in rows if row[1:] != (ROWS + 1, ROWS, ROWS, 1)], "a batch is not whole"
        assert not confirmed - seen, "a confirmed batch is missing"
        assert not refused & seen, "a refused batch is visible"

    def check_everywhere(self):
        for coordinator in self.cluster.coordinators:
            with coordinator.connect() as connection:
                self.check(connection)

    def wait_for_commits(self, count=5, timeout=60):
        """Until every writer has committed `count` more."""
        goals = {writer: done + count for writer, done in self.commits_by_writer.items()}
        deadline = time.monotonic() + timeout
        while any(self.commits_by_writer[writer] < goal for writer, goal in goals.items()):
            assert time.monotonic() < deadline, f"a writer is stuck: {self.commits_by_writer} {self.errors[-3:]}"
            time.sleep(0.05)

    def running(self, writers_each=2):
        return _Running(self, writers_each)


class _Running:
    def __init__(self, batches, writers_each):
        self.batches, self.stop, self.threads = batches, threading.Event(), []
        batches.commits_by_writer = {}
        for coordinator in batches.cluster.coordinators:
            self._add(coordinator, batches.check)
            for writer in range(writers_each):
                batches.commits_by_writer[coordinator.name, writer] = 0
                self._add(coordinator, lambda connection, key=(coordinator.name, writer): self._write(connection, key))

    def _add(self, coordinator, step):
        self.threads.append(threading.Thread(target=self._repeat, args=(coordinator, step)))

    def _write(self, connection, writer):
        self.batches.commit(connection)
        self.batches.commits_by_writer[writer] += 1

    def _repeat(self, coordinator, step):
        while not self.stop.is_set():
            try:
                with coordinator.connect() as connection:
                    while not self.stop.is_set():
                        step(connection)
            except psycopg.Error as error:
                self.batches.errors.append((error.sqlstate, str(error)))
                time.sleep(0.1)
            except AssertionError as breach:
                self.batches.breaches.append(breach)

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        self.batches.wait_for_commits()

    def __exit__(self, failure, *_):
        self.stop.set()
        for thread in self.threads:
            thread.join()
        assert not self.batches.breaches
        if failure is None:
            self.batches.check_everywhere()
