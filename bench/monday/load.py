"""Makes the mart in Berth, as its owner would: tables, roles, grants and rows."""

import asyncio
import contextlib

from monday import background
from monday.client import Client, Login
from monday.mart import SHEETS, Table
from monday.oracle import Oracle

ROLES = ["pages", "feed", "jobs", *(f"analyst{number}" for number in range(background.ANALYSTS))]


async def load(urls: list[str], oracle: Oracle) -> None:
    mart, schema = oracle.mart, oracle.mart.schema

    def sheet(number: int) -> str:
        name, columns = f"{schema}.sheet_{number}", "country TEXT PRIMARY KEY, territory TEXT"
        return (
            f"CREATE TABLE {name} ({columns}) WITH (replicated = true); INSERT INTO {name} VALUES {mart.sheet(number)}"
        )

    async def fill(table: Table) -> None:
        parts = oracle.loaded(table)
        while rows := await asyncio.to_thread(next, parts, None):
            await admin.copy([(f"{schema}.{table.name}", "MODE upsert", rows)])

    async with contextlib.aclosing(Client(urls, settings=["statement_timeout=0"])) as admin:
        await admin.ask(f"CREATE ROLE {schema}_readers; CREATE SCHEMA {schema}")
        for role in (f"{schema}_{name}" for name in ROLES):
            await admin.ask(f"CREATE USER {role} PASSWORD '{Login(urls[0], role).verifier}' IN ROLE {schema}_readers")
        for table in mart.tables():
            await admin.ask(
                f"""CREATE TABLE {schema}.{table.name} ({table.definition()}, PRIMARY KEY ({table.key}))
                    WITH ({table.layout})"""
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
