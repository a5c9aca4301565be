"""SQL that others wrote: TPC-H and TPC-DS on bucketed tables. BERTH_TEST_SCALE=1 is SF 1."""

import contextlib
import json
import subprocess
import sys
from pathlib import Path

import pytest

import reference
from cluster import ROOT, Cluster
from scale import SCALE, WORKER_COUNTS
from tpc_loosened import TPCDS, loosened

CACHE = ROOT / "target/tpc"
GENERATORS = ["duckdb==1.5.5", "duckdb-extension-tpch==1.5.5", "duckdb-extension-tpcds==1.5.5"]


def bucketed(key, group, sort_by=None):
    options = f"bucket_by = '{key}', buckets = 8192, replicas = 3, colocate_with = '{group}'"
    return options + (f", sort_by = '{sort_by}'" if sort_by else "")


# Tables that are not named are replicated.
LAYOUTS = {
    "tpch": {
        "orders": bucketed("o_orderkey", "orders", "o_orderdate"),
        "lineitem": bucketed("l_orderkey", "orders", "l_shipdate"),
        "part": bucketed("p_partkey", "parts"),
        "partsupp": bucketed("ps_partkey", "parts"),
        "customer": bucketed("c_custkey", "customers"),
        "supplier": bucketed("s_suppkey", "suppliers"),
    },
    "tpcds": {
        "store_sales": bucketed("ss_item_sk", "items", "ss_sold_date_sk"),
        "store_returns": bucketed("sr_item_sk", "items", "sr_returned_date_sk"),
        "catalog_sales": bucketed("cs_order_number", "catalog_orders", "cs_sold_date_sk"),
        "catalog_returns": bucketed("cr_order_number", "catalog_orders", "cr_returned_date_sk"),
        "web_sales": bucketed("ws_order_number", "web_orders", "ws_sold_date_sk"),
        "web_returns": bucketed("wr_order_number", "web_orders", "wr_returned_date_sk"),
        "inventory": bucketed("inv_item_sk", "stock", "inv_date_sk"),
        "item": bucketed("i_item_sk", "items"),
        "customer": bucketed("c_customer_sk", "customers"),
        "customer_address": bucketed("ca_address_sk", "addresses"),
        "customer_demographics": bucketed("cd_demo_sk", "demographics"),
    },
}


def export(suite):
    folder, python = CACHE / f"{suite}-{SCALE}", CACHE / "venv/bin/python"
    if not (folder / "queries.json").exists():
        folder.mkdir(parents=True, exist_ok=True)
        subprocess.run([sys.executable, "-m", "venv", CACHE / "venv"], check=True)
        subprocess.run([python, "-m", "pip", "install", "--quiet", *GENERATORS], check=True)
        subprocess.run([python, Path(__file__).with_name("tpc_export.py"), suite, str(SCALE), folder], check=True)
    return folder


class Warehouse:
    """One suite's tables, on a cluster and in the reference."""

    def __init__(self, suite, cluster):
        folder = export(suite)
        self.cluster, self.duckdb = cluster, reference.connect(threads=4)
        self.queries = json.loads((folder / "queries.json").read_text())
        for file in folder.glob("*.parquet"):
            self.duckdb.execute(f"CREATE TABLE {file.stem} AS FROM '{file}'")
            columns = ", ".join(
                f"{name} {kind}" for name, kind, *_ in self.duckdb.execute(f"DESCRIBE {file.stem}").fetchall()
            )
            cluster.sql(
                f"CREATE TABLE {file.stem} ({columns}) WITH ({LAYOUTS[suite].get(file.stem, 'replicated = true')})"
            )
            cluster.load(file.stem, file)

    def compare(self, sql):
        expected = self.duckdb.execute(sql).fetchall()
        assert not reference.difference(expected, self.cluster.sql(sql), ordered=True), sql
        return expected

    def check(self, number, looser=None):
        """The query as it was published and, if there are `looser` conditions, with those. The last must find rows."""
        sql = self.queries[number - 1]
        expected = self.compare(sql)
        if looser:
            expected = self.compare(loosened(sql, looser, width=len(self.duckdb.description)))
        assert not reference.is_empty(expected), "the reference finds nothing, so the comparison proves little"


@contextlib.contextmanager
def warehouse(suite, folder, workers):
    with Cluster(folder, workers=workers) as cluster:
        yield Warehouse(suite, cluster)
    assert not cluster.panics()


@pytest.fixture(scope="module", params=WORKER_COUNTS, ids="{}_workers".format)
def tpch(request, tmp_path_factory):
    with warehouse("tpch", tmp_path_factory.mktemp("tpch"), request.param) as loaded:
        yield loaded


@pytest.fixture(scope="module")
def tpcds(tmp_path_factory):
    with warehouse("tpcds", tmp_path_factory.mktemp("tpcds"), 4) as loaded:
        yield loaded


@pytest.mark.parametrize("number", range(1, 23))
def test_tpch(tpch, number):
    tpch.check(number)


@pytest.mark.parametrize("number", range(1, 100))
def test_tpcds(tpcds, number):
    tpcds.check(number, TPCDS.get(number))
