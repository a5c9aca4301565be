"""Makes the mart in Berth, as its owner would: tables, roles, grants and rows."""

import asyncio
import contextlib

from monday import background
from monday.client import Client, Login
from monday.mart import SHEETS, Mart, Table
from monday.oracle import Oracle

ROLES = ["pages", "feed", "jobs", *(f"analyst{number}" for number in range(background.ANALYSTS))]


async def version_of(urls: list[str], mart: Mart) -> int | None:
    """How many of the feed's commits the cluster has, if it has the mart."""
    async with contextlib.aclosing(Client(urls)) as admin:
        if not await admin.ask(f"SELECT 1 FROM pg_namespace WHERE nspname = '{mart.schema}'"):
            return None
        [(_, fed), *_] = await admin.ask(background.probe(mart).text + " ORDER BY 1")
        return int(fed) // mart.new_bookings


async def load(urls: list[str], oracle: Oracle, buckets: int | None = None, streams: int = 1) -> None:
    """Each table is sent in so many streams."""
    mart, schema = oracle.mart, oracle.mart.schema

    def sheet(number: int) -> str:
        name, columns = f"{schema}.sheet_{number}", "country TEXT PRIMARY KEY, territory TEXT"
        return (
            f"CREATE TABLE {name} ({columns}) WITH (replicated = true); INSERT INTO {name} VALUES {mart.sheet(number)}"
        )

    async def fill(table: Table) -> None:
        parts, reading = oracle.loaded(table), asyncio.Lock()

        async def stream() -> None:
            while True:
                async with reading:
                    rows = await asyncio.to_thread(next, parts, None)
                if not rows:
                    return
                await admin.copy([(f"{schema}.{table.name}", "MODE upsert", rows)])

        await asyncio.gather(*(stream() for _ in range(streams)))

    async with contextlib.aclosing(Client(urls, settings=["statement_timeout=0"])) as admin:
        await admin.ask(f"CREATE ROLE {schema}_readers; CREATE SCHEMA {schema}")
        for role in (f"{schema}_{name}" for name in ROLES):
            await admin.ask(f"CREATE USER {role} PASSWORD '{Login(urls[0], role).verifier}' IN ROLE {schema}_readers")
        for table in mart.tables():
            sized = f", buckets = {buckets}" if buckets and "colocate_with" in table.layout else ""
            await admin.ask(
                f"""CREATE TABLE {schema}.{table.name} ({table.definition()}, PRIMARY KEY ({table.key}))
                    WITH ({table.layout}{sized})"""
            )
        await admin.ask("; ".join(map(sheet, range(SHEETS))))
        await admin.ask(f"""GRANT USAGE ON SCHEMA {schema} TO {schema}_readers;
                            GRANT SELECT ON ALL TABLES IN SCHEMA {schema} TO {schema}_readers;
                            GRANT INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA {schema} TO {schema}_feed;
                            CREATE SCHEMA {schema}_derived AUTHORIZATION {schema}_jobs""")
        async with contextlib.aclosing(Client(urls, f"{schema}_jobs")) as jobs:
            await jobs.ask("; ".join(background.job_tables(mart)))
        await asyncio.gather(*map(fill, mart.tables()))
        # Rows that had come in over five years would all have been sealed by now.
        await admin.ask("VACUUM " + ", ".join(f"{schema}.{table.name}" for table in mart.tables()))
