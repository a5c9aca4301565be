"""A coordinator whose requests take long to reach etcd."""

import asyncio
import contextlib
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlsplit

from cluster import ask
from known_bugs import expect, known_bug


async def forward(reader, writer, delay_s):
    loop = asyncio.get_running_loop()
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(delay_s(), writer.write, data)


@contextlib.contextmanager
def link_to_etcd(coordinator):
    """Restarts it behind relays, which hold its requests for the link's `delay_s`."""
    link, loop, file = SimpleNamespace(delay_s=0), asyncio.new_event_loop(), Path(coordinator.argv[-1])
    text = file.read_text()
    for address in tomllib.loads(text)["etcd"]:
        member = urlsplit("//" + address.split("//")[-1])

        async def relay(requests, to_client, member=member):
            replies, to_member = await asyncio.open_connection(member.hostname, member.port)
            await asyncio.gather(
                forward(requests, to_member, lambda: link.delay_s), forward(replies, to_client, lambda: 0)
            )

        port = loop.run_until_complete(asyncio.start_server(relay, member.hostname, 0)).sockets[0].getsockname()[1]
        text = text.replace(member.netloc, f"{member.hostname}:{port}")
    file.write_text(text)
    threading.Thread(target=loop.run_forever, daemon=True).start()
    try:
        coordinator.restart()
        yield link
    finally:
        coordinator.kill()
        loop.call_soon_threadsafe(loop.stop)


@known_bug("a coordinator that is far from etcd starves beside a busy one")
def test_a_far_coordinator_commits_to_a_table_that_a_near_one_feeds(start_cluster):
    cluster, done = start_cluster(workers=3, coordinators=2), threading.Event()
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 0 AS n")

    def feed(_):
        with cluster.connect() as db:
            while not done.is_set():
                db.execute("INSERT INTO t VALUES (1)")

    with link_to_etcd(cluster.coordinators[1]) as link, ThreadPoolExecutor() as pool:
        with cluster.connect(1, options="-c statement_timeout=15s") as db:
            link.delay_s = 0.8
            db.execute("INSERT INTO t VALUES (2)")
            feeds = pool.map(feed, range(3))
            try:
                error = next(filter(None, (ask(db, "INSERT INTO t VALUES (2)") for _ in range(4))), None)
            finally:
                done.set()
        list(feeds)
    expect(error is None, error)
