"""TPC-H and TPC-DS as Parquet, and how a suite's tables are laid out and loaded."""

import subprocess
import sys
from pathlib import Path

import programs

GENERATORS = ["duckdb==1.5.5", "duckdb-extension-tpch==1.5.5", "duckdb-extension-tpcds==1.5.5"]
# By table: its bucket key, its colocation group and its sort column. The other tables are replicated.
BUCKETED = {
    "orders": ("o_orderkey", "orders", "o_orderdate"),
    "lineitem": ("l_orderkey", "orders", "l_shipdate"),
    "part": ("p_partkey", "parts", None),
    "partsupp": ("ps_partkey", "parts", None),
    "supplier": ("s_suppkey", "suppliers", None),
    "tpch.customer": ("c_custkey", "customers", None),
    "store_sales": ("ss_item_sk", "items", "ss_sold_date_sk"),
    "store_returns": ("sr_item_sk", "items", "sr_returned_date_sk"),
    "catalog_sales": ("cs_order_number", "catalog_orders", "cs_sold_date_sk"),
    "catalog_returns": ("cr_order_number", "catalog_orders", "cr_returned_date_sk"),
    "web_sales": ("ws_order_number", "web_orders", "ws_sold_date_sk"),
    "web_returns": ("wr_order_number", "web_orders", "wr_returned_date_sk"),
    "inventory": ("inv_item_sk", "stock", "inv_date_sk"),
    "item": ("i_item_sk", "items", None),
    "tpcds.customer": ("c_customer_sk", "customers", None),
    "customer_address": ("ca_address_sk", "addresses", None),
    "customer_demographics": ("cd_demo_sk", "demographics", None),
    "views": ("visitor", "visitors", "site"),
}


def generated(suite: str, scale: float) -> Path:
    """The folder with the suite's tables as Parquet, and its queries."""
    folder, environment = programs.WORK / f"{suite}-{scale:g}", programs.WORK / "tpc-venv"
    if not (folder / "queries.json").exists():
        folder.mkdir(parents=True, exist_ok=True)
        python, exporter = environment / "bin/python", programs.ROOT / "tests/sql/tpc_export.py"
        subprocess.run([sys.executable, "-m", "venv", environment], check=True)
        subprocess.run([python, "-m", "pip", "install", "--quiet", *GENERATORS], check=True)
        subprocess.run([python, exporter, suite, str(scale), folder], check=True)
    return folder


def load(cluster, db, suite: str, files: list[Path], buckets: int) -> None:
    """Into DuckDB, and into the cluster unless an earlier run has left them there."""
    loaded = cluster.dir / f"loaded-{suite}"
    for file in files:
        table, options = file.stem, "replicated = true"
        db.execute(f"CREATE TABLE {table} AS FROM '{file}'")
        if loaded.exists():
            continue
        if layout := BUCKETED.get(table) or BUCKETED.get(f"{suite}.{table}"):
            key, group, sort_by = layout
            options = f"bucket_by = '{key}', buckets = {buckets}, replicas = 3, colocate_with = '{group}'"
            options += f", sort_by = '{sort_by}'" if sort_by else ""
        columns = ", ".join(f"{name} {kind}" for name, kind, *_ in db.execute(f"DESCRIBE {table}").fetchall())
        cluster.sql(f"DROP TABLE IF EXISTS {table}")
        cluster.sql(f"CREATE TABLE {table} ({columns}) WITH ({options})")
        programs.berth("load", "--url", cluster.coordinators[0].url, "--table", table, file)
    loaded.touch()
