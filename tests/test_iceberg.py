"""Tables of Iceberg. pyiceberg writes them, but no files of deletes: those are added here, by the specification."""

import datetime
import json
import shutil
import struct
import uuid
import zlib
from decimal import Decimal
from pathlib import Path

import fastavro
import pyarrow as pa
import pytest
from pyiceberg.table import StaticTable
from pyiceberg.transforms import DayTransform
from pyiceberg.types import LongType, StringType
from pyroaring import BitMap

from cluster import ask
from lakes import cluster_with_s3, failure, iceberg_catalog, parquet

POSITIONS, VALUES = 1, 2


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_with_s3(tmp_path_factory.mktemp("lake"), workers=2) as cluster:
        yield cluster


@pytest.fixture
def create(tmp_path):
    def create(rows, partition_by=None, **properties):
        table = catalog.create_table("n.t", rows.schema, properties=properties)
        if partition_by:
            table.update_spec().add_identity(partition_by).commit()
        table.append(rows)
        return table

    with iceberg_catalog(tmp_path) as catalog:
        yield create


def local(location):
    return Path(location.removeprefix("file://"))


def read(db, table, columns="*"):
    return ask(db, f"SELECT {columns} FROM read_iceberg('{local(table.location())}', guess_version => true) ORDER BY 1")


def with_ids(columns, *ids):
    table = pa.table(columns)
    return table.cast(pa.schema(it.with_metadata({"PARQUET:field_id": str(id)}) for it, id in zip(table.schema, ids)))


def avro(location):
    with local(location).open("rb") as file:
        reader = fastavro.reader(file)
        return json.loads(reader.metadata["avro.schema"]), list(reader), reader.metadata


def add_file(table, like, sequence, content, **fields):
    """Adds a file to the current snapshot, in the partition of the data file whose path has `like` in it.

    `content` is its bytes or rows, given that path."""
    listed = table.current_snapshot().manifest_list
    list_schema, manifests, _ = avro(listed)
    manifest, (schema, _, metadata), entry = find(manifests, like)
    data, path = entry["data_file"], local(table.location()) / f"data/{uuid.uuid4()}"
    content = content(data["file_path"])
    if "partition" in fields:
        schema = json.loads(json.dumps(schema).replace('"logicalType": "date"', '"doc": ""'))
    if isinstance(content, bytes):
        path.write_bytes(content)
        fields["referenced_data_file"] = data["file_path"]
        added = {"referenced_data_file": "string", "content_offset": "long", "content_size_in_bytes": "long"}
        schema["fields"][-1]["type"]["fields"] += [{"name": it, "type": ["null", kind]} for it, kind in added.items()]
    else:
        parquet(path, content)
    data |= {"file_path": f"file:{path}", "file_size_in_bytes": path.stat().st_size}
    data |= {"content": fields.pop("kind"), "lower_bounds": None, "upper_bounds": None} | fields
    own = local(table.location()) / f"metadata/{path.name}.avro"
    with own.open("wb") as file:
        kept = {key: value for key, value in metadata.items() if not key.startswith("avro.")}
        fastavro.writer(file, schema, [entry | {"sequence_number": None, "status": 1}], "deflate", metadata=kept)
    manifest = manifest | {"manifest_path": str(own), "manifest_length": own.stat().st_size}
    manifests.append(manifest | {"content": min(1, data["content"]), "sequence_number": sequence})
    with local(listed).open("wb") as file:
        fastavro.writer(file, list_schema, manifests)


def find(manifests, like):
    for manifest in manifests:
        contents = avro(manifest["manifest_path"])
        for entry in contents[1]:
            if like in entry["data_file"]["file_path"]:
                return manifest, contents, entry


@pytest.mark.parametrize("version", ["1", "2"])
def test_the_current_snapshot_has_no_row_that_was_replaced(cluster, db, create, version):
    table = create(pa.table({"n": range(100), "word": ["old"] * 100}), **{"format-version": version})
    first = table.metadata_location
    table.overwrite(pa.table({"n": [1], "word": ["new"]}), overwrite_filter="n < 98")
    expected = [(1, "new"), (98, "old"), (99, "old")]
    assert read(db, table) == expected
    assert ask(db, f"SELECT count(*) FROM read_iceberg('{local(first)}')") == [(100,)]
    assert "use read_iceberg" in failure(db, f"SELECT * FROM read_parquet('{local(table.location())}/data')")
    shutil.move(local(table.location()), cluster.store.path(version))
    db.execute("CREATE TEMP TABLE t (word TEXT, n INT)")
    db.execute(f"COPY t FROM '{cluster.store.url(version)}' (FORMAT iceberg, GUESS_VERSION)")
    assert ask(db, "SELECT n, word FROM t ORDER BY n") == expected


def test_columns_go_by_their_ids_through_changes_of_the_schema(db, create):
    legs = [[{"from": "OSL", "gone": 1}]]
    table = create(pa.table({"n": pa.array([1], pa.int32()), "a": ["a"], "b": ["b"], "legs": legs}))
    with table.update_schema() as change:
        change.update_column("n", LongType()).delete_column("b").delete_column("legs.gone")
        change.rename_column("legs.from", "origin").add_column(("legs", "to"), StringType())
    table.update_schema().rename_column("a", "b").commit()
    table.update_schema().add_column("a", StringType()).commit()
    table.append(pa.table({"n": [2**40], "b": ["B"], "a": ["A"]}))
    assert read(db, table, "n, a, b, legs") == [
        (1, None, "a", [{"origin": "OSL", "to": None}]),
        (2**40, "A", "B", None),
    ]


def test_every_type_and_an_empty_table(db, create):
    at = datetime.datetime(2026, 1, 2, 3, 4, 5)
    row = [True, 1.5, Decimal("1.25"), at.date(), at.time(), at, at.replace(tzinfo=datetime.UTC), b"\0", [1], [[2]]]
    columns = {f"c{number}": [value] for number, value in enumerate(row)}
    table = create(pa.table(columns | {"m": pa.array([[("k", 1)]], pa.map_(pa.string(), pa.int64()))}))
    assert read(db, table) == [(*row, {"k": 1})]
    assert ask(db, f"SELECT * FROM read_iceberg('{local(table.metadata.metadata_log[0].metadata_file)}')") == []


def test_partitions_are_skipped_and_adopted_files_go_by_name(db, create, tmp_path):
    day = lambda number: datetime.datetime(2026, 1, number, 12)
    table = create(pa.table({"n": [1], "at": [day(1)]}))
    table.update_spec().add_field("at", DayTransform()).commit()
    table.append(pa.table({"n": [2, 3], "at": [day(2), day(3)]}))
    table.add_files([str(parquet(tmp_path / "adopted.parquet", {"at": [day(4)], "n": [4]}))])
    table.update_schema().rename_column("n", "number").commit()
    query = f"SELECT sum(number) FROM read_iceberg('{local(table.location())}', guess_version => true) WHERE at >= '2026-01-03'"
    assert ask(db, query) == [(7,)] and "reads 2 of 4 files" in str(ask(db, "EXPLAIN " + query))


def test_deletes_by_position_are_applied_as_pyiceberg_applies_them(db, create):
    rows = pa.table({"n": range(40_000), "part": ["a", "b"] * 20_000})
    table = create(rows, "part", **{"write.parquet.row-group-limit": "9000"})
    positions = [0, 8191, 8192, 9000, 19_999]
    deletes = lambda path: with_ids(
        {"file_path": [path] * 5 + ["other"], "pos": [*positions, 1]}, 2147483546, 2147483545
    )
    add_file(table, "part=a", 1, deletes, kind=POSITIONS)
    expected = sorted(StaticTable.from_metadata(table.metadata_location).scan().to_arrow()["n"].to_pylist())
    assert [n for (n,) in read(db, table, "n")] == expected and read(db, table, "count(*)") == [(39_995,)]
    late = f"SELECT n FROM read_iceberg('{local(table.location())}', guess_version => true) WHERE n > 39996 ORDER BY n"
    assert ask(db, late) == [(39_997,), (39_999,)]


def test_deletes_by_value_apply_to_earlier_rows_of_their_partition(db, create):
    table = create(pa.table({"n": [1, 2, 3, 4], "key": [7, None, 8, 7], "part": ["a", "a", "a", "b"]}), "part")
    table.append(pa.table({"n": [5], "key": [7], "part": ["a"]}))
    table.update_schema().delete_column("key").commit()
    add_file(table, "part=a", 2, lambda _: with_ids({"key": [7, None]}, 2), kind=VALUES, equality_ids=[2])
    assert read(db, table) == [(3, "a"), (4, "b"), (5, "a")]


def test_a_day_is_one_partition_whether_it_is_written_as_a_date_or_as_a_number(db, create):
    table = create(pa.table({"n": [1, 2], "day": [datetime.date(1970, 1, 8)] * 2}), "day")
    add_file(table, "day=", 2, lambda _: with_ids({"n": [1]}, 1), kind=VALUES, equality_ids=[1], partition={"day": 7})
    assert read(db, table, "n") == [(2,)]


def test_an_instant_does_not_move_with_the_zone_of_the_session(db, create):
    at = datetime.datetime(2026, 1, 2, tzinfo=datetime.UTC)
    table = create(pa.table({"at": [at]}))
    add_file(table, ".parquet", 1, lambda _: with_ids({"at": [at.replace(tzinfo=None)]}, 1), kind=0)
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    assert read(db, table) == [(at,), (at,)]


def test_a_deletion_vector_is_applied_and_checked(db, create):
    table = create(pa.table({"n": range(5)}))
    body = b"\xd1\xd3\x39\x64" + struct.pack("<QI", 1, 0) + BitMap([1, 3]).serialize()
    blob = struct.pack(">I", len(body)) + body + struct.pack(">I", zlib.crc32(body))
    vector = {"file_format": "PUFFIN", "content_offset": 4, "content_size_in_bytes": len(blob)}
    add_file(table, ".parquet", 1, lambda _: b"PFA1" + blob, kind=POSITIONS, **vector)
    assert read(db, table) == [(0,), (2,), (4,)]
    add_file(table, ".parquet", 1, lambda _: b"PFA1" + blob[:-5] + b"\x07" + blob[-4:], kind=POSITIONS, **vector)
    assert read(db, table) == "22P04"


def test_what_cannot_be_read_is_refused_by_name(db, create):
    table = create(pa.table({"n": [1]}))
    folder, current = local(table.location()), local(table.metadata_location)
    refusal = lambda place=folder: failure(db, f"SELECT * FROM read_iceberg('{place}', guess_version => true)")
    assert "is no table of Iceberg" in refusal(folder / "data")
    next(folder.glob("data/*.parquet")).unlink()
    assert "has vanished" in refusal()
    add_file(table, ".parquet", 1, lambda _: pa.table({"n": [2]}), kind=0, file_format="ORC")
    assert "0A000 a file of ORC" in refusal()
    listed = local(table.current_snapshot().manifest_list)
    listed.write_bytes(listed.read_bytes()[:-30])
    assert "is no manifest that can be read" in refusal()
    current.write_text(json.dumps(json.loads(current.read_text()) | {"format-version": 4}))
    assert "0A000 format version 4" in refusal()
    shutil.copy(current, current.with_name(current.name[:6] + "failed.metadata.json"))
    assert "only its catalog knows" in refusal()


def test_a_table_leads_no_role_out_of_its_place(cluster, db, create, tmp_path):
    table = create(pa.table({"n": [1]}))
    db.execute(f"CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON PLACE '{local(table.location())}' TO ann")
    with cluster.connect(user="ann", password="secret") as ann:
        assert read(ann, table) == [(1,)]
        table.add_files([str(parquet(tmp_path / "elsewhere.parquet", {"n": [2]}))])
        assert (read(ann, table), read(db, table)) == ("42501", [(1,), (2,)])


def test_a_location_is_taken_as_its_catalog_spells_it(db, cluster, create):
    location = create(pa.table({"id": [1]})).metadata_location
    assert location.startswith("file:///")
    for spelt in location, location.replace("///", "/"):
        assert ask(db, f"SELECT * FROM read_iceberg('{spelt}')") == [(1,)]
    db.execute("CREATE TABLE located (id BIGINT); CREATE USER stranger PASSWORD 'p'")
    for _ in range(2):
        db.execute(f"COPY located FROM '{location}' (FORMAT iceberg, RESUME located_files)")
    assert ask(db, "TABLE located") == [(1,)]
    with cluster.connect(user="stranger", password="p") as stranger:
        assert ask(stranger, f"SELECT * FROM read_iceberg('{location}')") == "42501"
