import psycopg
import pytest
from psycopg import errors


@pytest.mark.parametrize("sslmode", ["require", "disable"])
@pytest.mark.parametrize("wrong", [{"password": "guess"}, {"user": "nobody"}])
def test_a_wrong_name_and_a_wrong_password_look_alike(cluster, sslmode, wrong):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(sslmode=sslmode, **wrong)


def test_the_login_is_bound_to_a_verified_certificate(cluster, access):
    with cluster.connect(sslmode="verify-full", sslrootcert=access.authority, channel_binding="require") as db:
        assert db.execute("SELECT current_user, current_database()").fetchone() == ("admin", "berth")


def test_a_reader_changes_nothing(cluster, access):
    cluster.sql("CREATE TABLE guarded (n INTEGER)")
    with access.connect_as_reader() as db:
        for sql in [
            "INSERT INTO guarded VALUES (1)",
            "WITH one AS (SELECT 1) INSERT INTO guarded SELECT * FROM one",
            "COPY guarded FROM STDIN",
            "CREATE TABLE other (n INTEGER)",
            "CREATE TABLE other AS SELECT 1",
            "SELECT * INTO other FROM guarded",
            "SELECT * INTO other FROM system.workers",
            "DROP TABLE guarded",
            "DRAIN WORKER 'w0'",
        ]:
            with pytest.raises(errors.InsufficientPrivilege):
                db.execute(sql)
        for sql in ["EXPLAIN ANALYZE INSERT INTO guarded VALUES (1)"]:
            with pytest.raises(errors.FeatureNotSupported):
                db.execute(sql)
        assert db.execute("SELECT count(*) FROM guarded").fetchone() == (0,)


def test_sql_reaches_no_file(db):
    for sql in [
        "COPY (SELECT 1) TO '/tmp/berth-leak'",
        "SELECT * FROM '/etc/passwd'",
        "SELECT * FROM system.workers, '/etc/passwd'",
        "CREATE EXTERNAL TABLE p STORED AS CSV LOCATION '/etc/passwd'",
    ]:
        with pytest.raises((errors.FeatureNotSupported, errors.SyntaxError)):
            db.execute(sql)


@pytest.mark.parametrize(
    "start", ["SELECT ", "EXPLAIN SELECT ", "SELECT version(), ", "COPY (SELECT ", "CREATE TABLE t (a "]
)
def test_deep_nesting_is_an_error(db, start):
    for deep in ["(" * 100_000, "1" + " + 1" * 100_000, "1" + " UNION SELECT 1" * 100_000, "int" + "[]" * 100_000]:
        with pytest.raises(psycopg.DatabaseError) as caught:
            db.execute(start + deep + ")" * start.count("(") + " TO STDOUT" * start.startswith("COPY"))
        assert caught.value.sqlstate in ("54001", "42601", "0A000")


@pytest.mark.parametrize(
    "terabyte",
    [
        "replace({0}, 'x', {0})",
        "regexp_replace({0}, 'x', {0}, 'g')",
        "array_repeat({0}, 1000000)",
        "array_to_string(range(1000000), {0})",
    ],
)
def test_a_huge_value_is_an_error(db, terabyte):
    with pytest.raises(errors.OutOfMemory):
        db.execute("SELECT " + terabyte.format("repeat('x', 1000000)"))
