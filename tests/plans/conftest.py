import duckdb
import pytest

from fragments import TABLES


@pytest.fixture(scope="module")
def reference(cluster, tmp_path_factory):
    reference = duckdb.connect()
    for name, (columns, layout, rows) in TABLES.items():
        file = tmp_path_factory.mktemp("rows") / f"{name}.parquet"
        reference.execute(f"CREATE TABLE {name} ({columns}); INSERT INTO {name} {rows}; COPY {name} TO '{file}'")
        cluster.sql(f"CREATE TABLE {name} ({columns}) WITH ({layout})")
        cluster.load(name, file)
    return reference
