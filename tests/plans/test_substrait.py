"""Plans whose bodies are in Substrait."""

import base64
import random

import psycopg
import pytest
import substrait.dataframe as sub

from cluster import Cluster
from fragments import TABLES, TOTAL, check, fragment, result, submit


def substrait_plan():
    """Made by substrait-python, which shares no code with DataFusion."""
    shipments = sub.read_named_table(
        "shipments", {"origin_port": sub.i32, "customer_id": sub.i64, "shipment_id": sub.i64}
    )
    customers = sub.read_named_table("customers", {"customer_id": sub.i64, "segment": sub.string})
    joined = (
        shipments.filter(sub.col("shipment_id") * 2 > 100)
        .join(customers.rename({"customer_id": "id"}), sub.col("customer_id") == sub.col("id"))
        .group_by("segment")
        .agg(sub.f.sum(sub.col("shipment_id")).alias("n"))
    )
    merged = sub.read_named_table(["fragment", "joined"], {"segment": sub.string, "n": sub.i64})
    return [
        fragment("joined", joined, "gather"),
        result(merged.group_by("segment").agg(sub.f.sum(sub.col("n")).alias("total")).sort("segment").limit(3)),
    ]


def test_substrait_from_another_producer(cluster, reference):
    query = (
        "SELECT segment, sum(shipment_id) FROM shipments JOIN customers USING (customer_id)"
        " WHERE shipment_id * 2 > 100 GROUP BY 1 ORDER BY 1 LIMIT 3"
    )
    check(cluster, reference, substrait_plan(), query)


def test_substrait_overflows_like_sql(db, reference):
    table = sub.read_named_table("shipments", {"shipment_id": sub.i64})
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        submit(db, [fragment("part", table.select((sub.col("shipment_id") * 2**62).alias("n")), "gather"), TOTAL])


def test_damaged_substrait_is_never_an_internal_error(tmp_path):
    """On a cluster of its own, since DataFusion's reader panics on some, which is caught but logged."""
    dice, (first, last) = random.Random(1), substrait_plan()
    with Cluster(tmp_path, workers=1) as cluster, cluster.connect() as db:
        for name, (columns, layout, _) in TABLES.items():
            db.execute(f"CREATE TABLE {name} ({columns}) WITH ({layout})")
        for _ in range(1000):
            damaged = bytearray(base64.b64decode(first["substrait"]))
            damaged[dice.randrange(len(damaged))] = dice.choice([0, 1, 2, 9, 127, dice.randrange(256)])
            try:
                submit(db, [first | {"substrait": base64.b64encode(damaged).decode()}, last], "EXPLAIN ")
            except psycopg.Error as error:
                assert error.sqlstate not in (None, "XX000") and 'fragment "' in str(error)


def test_a_type_of_a_fixed_size_is_refused(db, reference):
    """Each of its NULLs would take that size."""
    table = sub.read_named_table("customers", {"segment": sub.string})
    sized = table.select(sub.lit(None, sub.fixed_binary(1000)).alias("n"))
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="FixedSizeBinary"):
        submit(db, [fragment("part", sized, "gather"), result("SELECT count(n) FROM fragment.part")])


def test_a_read_names_no_dropped_column_and_no_plain_view(db):
    def read(table, column):
        rows = sub.read_named_table(table, {column: sub.string}).rename({column: "value"})
        return submit(db, [fragment("part", rows, "gather"), result("SELECT * FROM fragment.part")])

    db.execute("CREATE TABLE people AS SELECT 1 AS id, 'zebra' AS secret, 'ann' AS name")
    db.execute("ALTER TABLE people DROP secret; CREATE VIEW names AS SELECT name FROM people")
    assert read("people", "name") == [("ann",)]
    with pytest.raises(psycopg.errors.UndefinedColumn):
        read("people", "........pg.dropped.2........")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="view"):
        read("names", "name")
    db.execute("DROP TABLE people CASCADE")


def test_grouping_sets_give_their_keys_as_declared_and_then_their_measures(db, reference):
    carriers = sub.read_named_table("carriers", {"carrier_id": sub.i32, "carrier_name": sub.string})
    sets = [["carrier_name"], ["carrier_id"], []]
    grouped = carriers.filter(sub.col("carrier_id") == 3).group_by("carrier_id", "carrier_name", grouping_sets=sets)
    counted = grouped.agg(sub.f.count(sub.col("carrier_id")).alias("n")).select("carrier_id", "carrier_name", "n")
    assert set(submit(db, [result(counted)])) == {(None, "Carrier 3", 1), (3, None, 1), (None, None, 1)}


def test_a_table_of_another_database_is_refused(cluster):
    def count_in(database):
        customers = sub.read_named_table([database, "public", "customers"], {"customer_id": sub.i64})
        read = sub.read_named_table(["fragment", "read"], {"customer_id": sub.i64})
        with cluster.connect() as db:
            return submit(db, [fragment("read", customers, "gather"), result(read.limit(1))])

    assert count_in("berth")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="cross-database"):
        count_in("staging")
