"""No statement costs a coordinator more than its budget to plan, or keeps another client's from being planned."""

import base64
import concurrent.futures
import contextlib
import json
import os
import signal
import time
from pathlib import Path

import psycopg
import pytest
import substrait.dataframe as sub

from cluster import Cluster, ask, is_running, wait_until

FREED_WITHIN_S = 10
MEMORY_MIB = 1024


def nested(template, times, innermost):
    for _ in range(times):
        innermost = template.replace("@", innermost)
    return innermost


# DataFusion writes out the tested value of a BETWEEN twice.
DOUBLING = nested("(@ BETWEEN false AND (k > 0))", 40, "(k > 1)")
GROWING = f"SELECT {DOUBLING} FROM b"
# Its time doubles with each CASE in the condition of another, and its memory does not.
ENDLESS = "SELECT " + nested("CASE WHEN @ > 0 THEN k ELSE 1 END", 50, "k") + " FROM b"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--coordinator-set", "threads=2", "--coordinator-set", f"memory={MEMORY_MIB}MiB"]
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, flags=flags) as cluster:
        cluster.sql("CREATE TABLE b (k INTEGER)")
        cluster.sql("INSERT INTO b VALUES (1), (2)")
        cluster.sql("CREATE TABLE n (k INTEGER, a TEXT)")
        cluster.sql("INSERT INTO n VALUES (1, '1,2'), (2, '2,5'), (NULL, '3')")
        yield cluster
    assert not cluster.panics()


def status(pid):
    """The fields of /proc/PID/stat after the name. None if it has ended."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()


def children(node):
    everybody = (int(path.name) for path in Path("/proc").iterdir() if path.name.isdigit())
    return {pid: fields for pid in everybody if (fields := status(pid)) and fields[1] == str(node.pid)}


def planners(node):
    return [pid for pid, fields in children(node).items() if fields[0] != "Z"]


def cpu_s(node):
    """Of the coordinator and its planners, living or dead."""
    while True:
        before, others, own = status(node.pid), children(node).values(), status(node.pid)
        # A planner's time moves to the coordinator when it is reaped, so one that was reaped meanwhile may be missed.
        if before[13:15] == own[13:15] and all(fields[0] != "X" for fields in others):
            return sum(int(ticks) for fields in [own, *others] for ticks in fields[11:15]) / os.sysconf("SC_CLK_TCK")


def resident_mib(node):
    all_fields = filter(None, map(status, [node.pid, *planners(node)]))
    return sum(int(fields[21]) for fields in all_fields) * os.sysconf("SC_PAGESIZE") / 2**20


def private_mib(node):
    """Without the program's code, which each planner would count again."""
    pages = 0
    for pid in [node.pid, *planners(node)]:
        with contextlib.suppress(OSError):
            _, resident, shared, *_ = Path(f"/proc/{pid}/statm").read_text().split()
            pages += int(resident) - int(shared)
    return pages * os.sysconf("SC_PAGESIZE") / 2**20


def is_idle(node):
    before = cpu_s(node)
    time.sleep(1)
    return cpu_s(node) - before < 0.1


def sqlstate(db, statement):
    with pytest.raises(psycopg.Error) as raised:
        db.execute(statement)
    return raised.value.sqlstate


def each(template, between):
    return between.join(template.replace("#", str(n)).replace("^", str(n - 1)) for n in range(1, 51))


def inside(template, innermost):
    for n in range(50, 0, -1):
        innermost = template.replace("#", str(n)).replace("^", str(n - 1)).replace("@", innermost)
    return innermost


def total(template):
    return f"SELECT k, {each(f'coalesce({template}, 0)', ' + ')} FROM n u0"


def where(condition):
    return f"SELECT k, 0 FROM n u0 WHERE {condition}"


ARRAY = "(SELECT unnest(string_to_array(a, ',')::int[]))"
# With PostgreSQL's rows.
FIFTY_SUBQUERIES = {
    "limits": (total("(SELECT k FROM n u WHERE u.k > u0.k + # - 3 ORDER BY k LIMIT 1)"), [(1, 4), (2, 3), (None, 0)]),
    "running_totals": (total("(SELECT sum(k + #) FROM n u WHERE u.k <= u0.k)"), [(1, 1325), (2, 2700), (None, 0)]),
    "in_as_values": (total(f"(k + # - 1 IN {ARRAY})::int"), [(1, 2), (2, 2), (None, 0)]),
    "in": (where(each(f"k + # % 2 IN {ARRAY}", " AND ")), [(1, 0)]),
    "not_in": (
        where(each("k - # NOT IN (SELECT k FROM n u WHERE u.k < u0.k ORDER BY k LIMIT 2)", " AND ")),
        [(1, 0), (None, 0)],
    ),
    "exists": (
        where(each("EXISTS (SELECT FROM n u WHERE u.k < u0.k + # - 1 GROUP BY a HAVING count(*) > 0)", " AND ")),
        [(2, 0)],
    ),
    "laterals": (
        "SELECT u0.k, u50.k FROM n u0"
        + each(", LATERAL (SELECT k FROM n u WHERE u.k >= u^.k ORDER BY k LIMIT 1) u#", ""),
        [(1, 1), (2, 2)],
    ),
    "nested_limits": (
        f"SELECT k, {inside('(SELECT @ FROM n u# WHERE u#.k >= u^.k ORDER BY k LIMIT 1)', 'u50.k')} FROM n u0",
        [(1, 1), (2, 2), (None, None)],
    ),
    "nested_aggregates": (
        f"SELECT k, {inside('(SELECT min(k) FROM n u# WHERE u#.k >= u^.k AND u#.k >= @)', 'u50.k')} FROM n u0",
        [(1, 1), (2, 2), (None, None)],
    ),
    "nested_exists": (where(inside("EXISTS (SELECT FROM n u# WHERE u#.k = u0.k AND @)", "u50.k > 1")), [(2, 0)]),
    "nested_not_in": (where(inside("u^.k NOT IN (SELECT k FROM n u# WHERE @)", "u50.k > 1")), [(2, 0)]),
    "nested_all": (where(inside("u^.k >= ALL (SELECT k FROM n u# WHERE @)", "u50.k > 1")), [(2, 0)]),
}


@pytest.mark.alone
@pytest.mark.parametrize("kind", FIFTY_SUBQUERIES)
def test_fifty_subqueries_are_answered(cluster, db, kind):
    statement, rows = FIFTY_SUBQUERIES[kind]
    before = cpu_s(cluster.coordinators[0])
    db.execute(f"EXPLAIN {statement}")
    planning_s = cpu_s(cluster.coordinators[0]) - before
    assert db.execute(f"{statement} ORDER BY 1").fetchall() == rows
    assert planning_s < 1


def test_a_sum_of_subqueries_plans_about_as_fast_as_a_list_of_them(cluster, db):
    def planning_s(between):
        terms = (f"coalesce((k + {n} IN (SELECT unnest(string_to_array(a, ',')::int[])))::int, 0)" for n in range(100))
        before = cpu_s(cluster.coordinators[0])
        outcome = ask(db, f"EXPLAIN SELECT k, {between.join(terms)} FROM n u0")
        assert not isinstance(outcome, str)
        return cpu_s(cluster.coordinators[0]) - before

    assert planning_s(" + ") < 4 * planning_s(", ")


def test_a_long_sum_is_computed_from_left_to_right(db):
    terms = " + k - 1" * 20
    assert db.execute(f"SELECT k{terms}, sum(k{terms}) FROM b GROUP BY 1, k ORDER BY k{terms}").fetchall() == [
        (1, 1),
        (22, 22),
    ]
    assert db.execute(f"SELECT k * 0.5{terms}{terms}, 1{' + 1' * 20} FROM b WHERE k{terms} > 1").fetchall() == [
        (41, 21)
    ]
    assert ask(db, f"SELECT k{terms} + 9223372036854775807 - 9223372036854775807 FROM b") == "22003"
    assert db.execute(f"SELECT k::float8{terms} + 1e17 - 1e17 FROM b").fetchall() == [(0,), (16,)]


def test_a_chain_of_full_joins_is_answered(db):
    joins = "".join(f" FULL JOIN b b{n} USING (k)" for n in range(30))
    assert db.execute(f"SELECT k FROM b{joins} ORDER BY k").fetchall() == [(1,), (2,)]


def test_a_filter_is_not_written_out_through_a_chain_of_queries(db):
    chain = nested("SELECT CASE WHEN k > 0 THEN k + 1 END AS k FROM (@) t", 50, "SELECT k FROM b")
    assert db.execute(f"SELECT k FROM ({chain}) t WHERE k > 51").fetchall() == [(52,)]


@pytest.mark.parametrize("way", ["cancel", "timeout", "disconnect", "disconnect_in_describe", "disconnect_in_parse"])
def test_planning_stops_with_its_statement(cluster, way):
    node = cluster.coordinators[0]
    before = cpu_s(node)
    with contextlib.closing(cluster.connect()) as db:
        if way == "timeout":
            db.execute("SET statement_timeout = '2s'")
        # Only for a numeric must a description go further than the types.
        numeric = ENDLESS.replace(" FROM", "::numeric FROM").encode()
        if way == "disconnect_in_describe":
            db.pgconn.prepare(b"", numeric)
            db.pgconn.send_describe_prepared(b"")
        elif way == "disconnect_in_parse":
            db.pgconn.send_prepare(b"s", numeric)
        else:
            db.pgconn.send_query(ENDLESS.encode())
        if way != "timeout":
            wait_until(lambda: cpu_s(node) - before > 0.5, "planning to be under way")
        if way == "cancel":
            db.cancel()
        if way in ("cancel", "timeout"):
            assert db.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"
    wait_until(lambda: is_idle(node), "the CPU to be freed", FREED_WITHIN_S)
    assert cpu_s(node) - before < 4, "it ran on until its budget was used up"


def submitted(**body):
    answer = {"id": "answer", "sql": "SELECT * FROM fragment.part", "output": "result"}
    return f"SUBMIT '{json.dumps({'fragments': [{'id': 'part', 'output': 'gather', **body}, answer]})}'"


def growing_substrait():
    """DataFusion writes out the first argument of a `coalesce` twice."""
    value = sub.col("k")
    for _ in range(24):
        value = sub.coalesce(value, sub.col("k"))
    plan = sub.read_named_table("b", {"k": sub.i32}).select(value.alias("n")).to_plan()
    return base64.b64encode(plan.SerializeToString()).decode()


OVER_BUDGET = {
    "growing": GROWING,
    "explain": f"EXPLAIN {GROWING}",
    "catalog": f"SELECT {DOUBLING} FROM (SELECT oid::int AS k FROM pg_class) c",
    "endless": ENDLESS,
    "growing_plan": submitted(sql=GROWING),
    "endless_plan": submitted(sql=ENDLESS),
    "substrait": submitted(substrait=growing_substrait()),
}


@pytest.mark.parametrize("statement", OVER_BUDGET.values(), ids=OVER_BUDGET)
def test_what_outgrows_the_budget_is_refused(cluster, db, statement):
    peak_mib = 0
    with concurrent.futures.ThreadPoolExecutor() as pool:
        refused = pool.submit(sqlstate, db, statement)
        while not refused.done():
            peak_mib = max(peak_mib, resident_mib(cluster.coordinators[0]))
    assert refused.result() == "54001"
    assert peak_mib < MEMORY_MIB
    assert db.execute("SELECT count(*) FROM b").fetchall() == [(2,)]


@pytest.mark.parametrize(
    "statement",
    [
        *(f"SELECT {nested(part, 40, '1 +')} FROM pg_class" for part in ["ARRAY[@]", "CAST(@ AS int)", "NOT (@)"]),
        "SELECT * FROM " + nested("((SELECT * FROM @) a JOIN pg_class b ON true)", 30, "pg_class"),
    ],
    ids=["array", "cast", "not", "from"],
)
def test_the_parser_does_not_backtrack_for_ever(db, statement):
    assert sqlstate(db, statement) in ("42601", "54001")


def test_a_type_that_is_too_deep_for_workers_is_too_complex(db):
    assert sqlstate(db, f"SELECT {nested('struct(@)', 90, 'k')} FROM b GROUP BY 1") == "54001"


@pytest.mark.parametrize(
    "start, filler, end",
    [
        ("SHOW", " ", "all"),
        ("DROP TABLE a", ",a       ", "       "),
        ("SET x = 1", ".1", ""),
        ("CREATE TABLE c AS SELECT", " ", "absent"),
        ("SELECT version, absent", " ", "FROM b"),
    ],
    ids=["spaces", "names", "numbers", "create", "catalog_word"],
)
def test_many_huge_statements_stay_within_the_coordinators_memory(cluster, db, start, filler, end):
    statement = start + filler * (8_000_000 // len(filler)) + end

    def refusal():
        with cluster.connect() as own:
            return sqlstate(own, statement)

    peak_mib, node = 0, cluster.coordinators[0]
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        refusals = [pool.submit(refusal) for _ in range(12)]
        while not all(refused.done() for refused in refusals):
            peak_mib = max(peak_mib, private_mib(node))
    assert peak_mib < MEMORY_MIB
    assert {refused.result() for refused in refusals} & {"42601", "54001"}
    assert db.execute("SELECT count(*) FROM b").fetchall() == [(2,)]


def test_slow_statements_leave_room_for_others(cluster, db):
    with contextlib.ExitStack() as stack:
        for _ in range(30):
            stack.enter_context(contextlib.closing(cluster.connect())).pgconn.send_query(ENDLESS.encode())
        db.execute("SET statement_timeout = '5s'")
        for number in range(20):
            # Each is new, and so must be planned.
            assert db.execute(f"SELECT {number} + 1000").fetchall() == [(number + 1000,)]
            assert cluster.coordinators[0].is_healthy()
    wait_until(lambda: is_idle(cluster.coordinators[0]), "the CPU to be freed", FREED_WITHIN_S)


def test_a_coordinator_that_cannot_plan_is_not_healthy(cluster):
    node = cluster.coordinators[0]

    def is_unhealthy_without_planners():
        for pid in planners(node):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
        return not node.is_healthy()

    wait_until(is_unhealthy_without_planners, "it to notice", 30)
    for pid in planners(node):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    assert cluster.sql("SELECT max(k) + 7 FROM b") == [(9,)]
    node.wait_healthy(FREED_WITHIN_S)


def test_planners_end_with_their_coordinator(cluster):
    node = cluster.coordinators[0]
    before = cpu_s(node)
    with contextlib.closing(cluster.connect()) as db:
        db.pgconn.send_query(ENDLESS.encode())
        wait_until(lambda: cpu_s(node) - before > 0.5, "planning to be under way")
        orphans = planners(node)
        node.kill()
    assert orphans
    wait_until(lambda: not any(map(is_running, orphans)), "its planners to end", FREED_WITHIN_S)
    node.start()


def test_a_coordinator_counts_its_planners_cpu_time(cluster):
    node = cluster.coordinators[0]
    own_s = lambda: sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().rpartition(") ")[2].split()[11:13])) / 100
    planners_s = lambda: node.metric("berth_process_cpu_seconds") - own_s()
    before_s = planners_s()
    with cluster.connect() as db:
        for n in range(200):
            db.execute("SELECT " + ", ".join(f"{n} + {term}" for term in range(200)))
    assert planners_s() - before_s > 0.1
