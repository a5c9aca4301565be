"""Holds a record against the promises of docs/guarantees.md."""

import bisect
import itertools
import json
import re
from collections import Counter, defaultdict

import chains
import ledgers
from clients import LONGEST_WAIT_S, TIMEOUT_S
from questions import TOP, version_of
from reference import Reference
from refreshing import CONFLICTS, standing
from remaking import ABSENT
from trials import trials_end_well
from zones import by_day

DOCUMENTED = {"query": {"53000", "57014", "57P01", "58000", "lost"}}
DOCUMENTED["commit"] = DOCUMENTED["query"] | {"40003"}
DOCUMENTED |= {"look": DOCUMENTED["query"], "change": DOCUMENTED["commit"]}
DOCUMENTED |= {"glance": DOCUMENTED["query"], "zoned": DOCUMENTED["query"], "refresh": DOCUMENTED["commit"]}
DOCUMENTED |= {"count": DOCUMENTED["query"], "turn": DOCUMENTED["commit"]}
DOCUMENTED |= {"balance": DOCUMENTED["query"]} | dict.fromkeys(["posting", "migration", "trial"], DOCUMENTED["commit"])
FREED_WITHIN_S = 10
COORDINATOR_DRAIN_S = 60
# The longest that a client sleeps between statements.
IDLE_S = 5
DEATHS = {"kill", "SIGINT", "empty disk", "old disk", "damage", "lost for good"}
FULL = {"small quota", "full disks"}
PLANNED = {"SIGTERM", "add", "drain"}


def load(path):
    """The events of each kind."""
    events, kinds = defaultdict(dict), defaultdict(list)
    with open(path) as lines:
        for line in map(json.loads, lines):
            events[line["id"]].update(line)
    for event in events.values():
        kinds[event["kind"]].append(event)
    return kinds


def batches_in(version):
    while version:
        batch = version.bit_length() - 1
        version ^= 1 << batch
        yield batch


def known_by(timed_versions):
    """Gives, for a time, the union of the versions from before it."""
    timed = sorted(timed_versions)
    times = [time for time, _ in timed]
    unions = [0, *itertools.accumulate((version for _, version in timed), int.__or__)]
    return lambda time: unions[bisect.bisect_left(times, time)]


def answers(record):
    return [(query, version_of(query["rows"])) for query in record["query"] if "rows" in query]


def confirmed(record):
    return [commit for commit in record["commit"] if commit.get("outcome") == "COMMIT"]


def exact_rows_of_one_version(record):
    """The reference moves from one claimed version to the next, by the batches in which they differ."""
    reference, at = Reference(), 0
    for query, version in sorted(answers(record), key=lambda answer: answer[1].bit_count()):
        for batch in batches_in(at ^ version):
            reference.add(batch, 1 if version >> batch & 1 else -1)
        at = version
        expected = Counter(reference.rows(query["name"].split("/")[0]))
        got = Counter(map(tuple, query["rows"]))
        if got != expected:
            yield f"query {query['id']} ({query['name']}) has {list(got - expected)} for {list(expected - got)}"


def ordered_rows(record):
    for query, _ in answers(record):
        if query["name"].split("/")[0] in TOP and query["rows"] != sorted(query["rows"], key=lambda r: (-r[3], r[1])):
            yield f"query {query['id']} ({query['name']}) is out of order"


def one_order(record):
    versions = sorted({version for _, version in answers(record)}, key=int.bit_count)
    for earlier, later in itertools.pairwise(versions):
        if earlier & ~later:
            yield f"a version has {list(batches_in(earlier & ~later))}, and one at least as large has not"


def freshness(record):
    """Also that nothing confirmed is lost, as the final queries follow every commit."""
    commits = [(commit["ended"], 1 << commit["batch"]) for commit in confirmed(record)]
    due = known_by(commits + [(query["ended"], version) for query, version in answers(record)])
    for query, version in answers(record):
        if missing := due(query["began"]) & ~version:
            yield f"query {query['id']} lacks the batches {list(batches_in(missing))[:9]}"


def nothing_uncommitted(record):
    possible = known_by(
        (commit["commit_sent"], 1 << commit["batch"])
        for commit in record["commit"]
        if commit.get("outcome") == "COMMIT" or "commit_sent" in commit and commit.get("error") in ("40003", "lost")
    )
    for query, version in answers(record):
        if extra := version & ~possible(query["ended"]):
            yield f"query {query['id']} has the batches {list(batches_in(extra))[:9]}"


def remade_table(record):
    """A look shows what the last confirmed change left, or a later one that had begun and was not refused."""
    changes = [{"after": ABSENT, "began": 0, "ended": 0}]
    changes += [change for change in record["change"] if change.get("error") in (None, "40003", "lost")]
    done = [n for n, change in enumerate(changes) if "ended" in change and "error" not in change]
    for look in record["look"]:
        if "saw" in look:
            first = done[bisect.bisect_left(done, look["began"], key=lambda n: changes[n]["ended"]) - 1]
            last = bisect.bisect_left(changes, look["ended"], key=lambda change: change["began"])
            if look["saw"] not in (possible := [change["after"] for change in changes[first:last]]):
                yield f"look {look['id']} saw {look['saw']}, and none of {possible[:3]}"


def transactional_ddl(record):
    """Refreshes keep the promises of all commits, and the tables that stand are those of the last one, whole."""
    history = {"commit": record["refresh"], "query": record["glance"]}
    for promise in [one_order, freshness, nothing_uncommitted]:
        yield from promise(history)
    at, candidates = 0, []
    for glance, version in sorted(answers(history), key=lambda answer: answer[1].bit_count()):
        if version != at:
            at, candidates = version, [standing(refresh) for refresh in batches_in(version & ~at)]
        if (tables := sorted(row for row in glance["rows"] if row[0] != "version")) in candidates:
            candidates = [tables]
        else:
            yield f"glance {glance['id']} saw {tables}, and none of {candidates[:3]}"


def time_zones(record):
    for event in record["zoned"]:
        if "rows" in event and event["rows"] != by_day(event["zone"]):
            yield f"in {event['zone']}: {[row for row in event['rows'] if row not in by_day(event['zone'])][:3]}"


def commits_obey_timeouts(record):
    """Only a commit that is on its way to a failed catalog, or whose coordinator has failed, may take longer."""
    for kind in ["commit", "refresh", "turn"]:
        for event, met in faults_met(record, kind):
            if "commit_sent" in event and all(role == "worker" for fault in met for role, _ in fault["nodes"]):
                limit_s = FREED_WITHIN_S + (0 if event.get("ending") == "timeout" else TIMEOUT_S)
                if event.get("ended", float("inf")) - event["commit_sent"] > limit_s:
                    yield f"{kind} {event['id']} took over {limit_s} s"


def bounded(record):
    for event in record["size"]:
        if event["bytes"] > event["limit_bytes"]:
            yield f"{event['what']} held {event['bytes'] / 2**20:.0f} MiB during {event.get('during', 'the run')}"
    for event in record["insult"]:
        if event.get("error") in ("lost", "None", "XX000", "58000"):
            yield f"{event['sql']}: {event['error']} {event['message']}"


def statements(record):
    return [event for kind in DOCUMENTED for event in record[kind]]


def documented_errors(record):
    for event in statements(record):
        early = event.get("error") == "57014" and event["ended"] - event["began"] < event.get("timeout_s", TIMEOUT_S)
        full = event.get("error") == "53100" and any(fault["how"] in FULL for fault in during(record, event))
        new_era = event.get("error") == "40001" and any(fault["how"] == "vouch" for fault in during(record, event))
        if failed(event) and not (full or new_era) and (early or event["error"] not in DOCUMENTED[event["kind"]]):
            yield f"{event['kind']} {event['id']}: {event['error']} {event['message']}"
    for event in record["backup"] + record["grants"]:
        if "error" in event and not (event["error"] in DOCUMENTED["commit"] and during(record, event)):
            yield f"{event['kind']} {event['id']}: {event['error']} {event['message']}"
    for commit in record["commit"] + record["refresh"] + record["turn"]:
        if "commit_sent" in commit and commit.get("outcome", "COMMIT") != "COMMIT":
            yield f"commit {commit['id']} met no error, but ended in {commit['outcome']}"


def no_endless_wait(record):
    for event in statements(record) + record["login"]:
        limit_s = LONGEST_WAIT_S - TIMEOUT_S + event.get("timeout_s", TIMEOUT_S)
        if event.get("ended", float("inf")) - event["began"] > limit_s:
            yield f"{event['kind']} {event['id']} waited over {limit_s} s"


def freed(record):
    for event in record["freeing"]:
        if max(event.get("seconds", [float("inf")])) > FREED_WITHIN_S:
            yield f"{event['how']}: the workers took {event.get('seconds')} s"
        if event["how"] in ("cancel", "CANCEL QUERY", "timeout") and event.get("errors") != ["57014"]:
            yield f"{event['how']}: the client got {event.get('errors')}"
    for event in record["endless"]:
        if event.get("error") not in DOCUMENTED["query"]:
            yield f"{event['how']}: the endless query ended in {event.get('rows') or event.get('message')}"
    for event in record["probe never ran"]:
        yield f"{event['how']}: no worker was seen to run the query {event['errors']}"


def within_limits(record):
    for event in record["timed"] + record["insult"]:
        if event.get("ended", float("inf")) - event["began"] > event["limit_s"]:
            yield f"{event.get('what') or event['sql']} took over {event['limit_s']} s"


def recovered(record):
    final = [query for query in record["query"] + record["count"] + record["balance"] if query.get("final")]
    if not final or not confirmed(record):
        yield "the record has no final queries, or no commit"
    yield from (f"final query {query['id']}: {query.get('message')}" for query in final if "rows" not in query)


def during(record, event):
    ended = event.get("ended", float("inf"))

    def felt_until(fault):
        # An idle session reads the 57P01 of its coordinator's stop only with its next statement.
        late = event.get("error") == "57P01" and event["kind"] != "login" and fault["how"] == "SIGTERM"
        return fault.get("ended", ended) + (IDLE_S if late and ["coordinator", event["host"]] in fault["nodes"] else 0)

    return [f for f in record["fault"] if f["began"] < ended and event["began"] < felt_until(f)]


def faults_met(record, kind):
    """Each statement with the faults of its time, if the record has the faults in it."""
    for event in record[kind] if record["fault"] else []:
        yield event, during(record, event)


def failed(event):
    """An error that the client asked for, or the loss of a race between two writers, is no failure."""
    if event["kind"] == "refresh":
        hasty = "commit_sent" in event and event["ending"] in ("timeout", "cancel")
        if event.get("error") in CONFLICTS or hasty and event.get("error") == "57014":
            return False
    if event["kind"] == "turn" and event.get("error") in ("40001", "23505"):
        return False
    if event["kind"] in ("posting", "migration") and event["ledger"] in ledgers.MIGRATIONS:
        if event.get("error") in ledgers.CONFLICTS:  # `conflicts_have_rivals` judges these
            return False
    if event.get("ending") == "disconnect" and event["kind"] == "posting" and event.get("error") == "lost":
        return False
    return "error" in event and not (event["error"] == "53200" and "memory" in event)


def under_single_faults(record, kind):
    """Statements that met only faults of one node or zone, none of their coordinator, with the roles that failed."""
    for event, met in faults_met(record, kind):
        if all(
            fault.get("zone") or len(fault["nodes"]) == 1 and fault["nodes"][0][1] != event["host"] for fault in met
        ):
            yield event, {fault["nodes"][0][0] for fault in met}


def availability(record):
    """One in a thousand may fail, of those that met a failed worker."""
    for kind in [*DOCUMENTED, "login"]:
        events = [(e, roles) for e, roles in under_single_faults(record, kind) if not looked_like_a_killer(record, e)]
        allowed = sum("worker" in roles for _, roles in events) / 1000
        failures = [(e, roles) for e, roles in events if failed(e) and (e["error"], roles) != ("40003", {"catalog"})]
        for event, roles in failures:
            if "worker" not in roles or len(failures) > allowed:
                yield f"{kind} {event['id']} of {len(events)}, with {sorted(roles)} failed: {event['message']}"


def old_versions_stay_readable(record):
    """Slow queries are too few to count among the thousands, so none may fail under single faults."""
    for kind in ["query", "look"]:
        for event, _ in under_single_faults(record, kind):
            if "timeout_s" in event and failed(event) and not looked_like_a_killer(record, event):
                yield f"{kind} {event['id']}: {event['error']} {event['message']}"


def looked_like_a_killer(record, event):
    """Only two faults at once excuse that: a death while another worker was dead. A zone's loss is one fault."""
    if event.get("error") != "58000" or "two workers died" not in event["message"]:
        return False
    deaths = [fault for fault in during(record, event) if fault["nodes"][0][0] == "worker" and fault["how"] in DEATHS]
    pairs = itertools.combinations(sorted(deaths, key=lambda fault: fault["began"]), 2)
    return any(second["began"] < first.get("ended", float("inf")) for first, second in pairs)


def planned_changes(record):
    """They fail nothing, but that a stopping coordinator turns away what has not begun, and ends what outlasts it."""
    for kind in DOCUMENTED:
        for event, met in faults_met(record, kind):
            if met and failed(event) and all(fault["how"] in PLANNED for fault in met):
                stopping = any(["coordinator", event["host"]] in fault["nodes"] for fault in met)
                no_login = kind == "trial" and re.search("^connection failed.*Connection refused", event["message"])
                turned_away = no_login or event["error"] == "57P01" and not event.get("in_transaction")
                outlasted = "timeout_s" in event and event["ended"] > met[-1]["began"] + COORDINATOR_DRAIN_S
                if not (stopping and (turned_away or outlasted)):
                    yield f"{kind} {event['id']}, during {met[0]['how']}: {event['error']} {event['message']}"


def lost_buckets(record):
    for event in record["lookup"]:
        expected = {"error": "58000"} if event["needs_lost"] else {"rows": [[event["count"]]]}
        if not expected.items() <= event.items():
            yield f"{event['sql']} gave {event.get('rows') or event.get('message')} for {expected}"


def no_mishap(record):
    yield from (event["what"] for event in record["mishap"])


PROMISES = [
    exact_rows_of_one_version,
    ordered_rows,
    one_order,
    freshness,
    nothing_uncommitted,
    remade_table,
    transactional_ddl,
    time_zones,
    commits_obey_timeouts,
    bounded,
    documented_errors,
    no_endless_wait,
    freed,
    within_limits,
    recovered,
    availability,
    old_versions_stay_readable,
    planned_changes,
    lost_buckets,
    no_mishap,
    *chains.PROMISES,
    *ledgers.PROMISES,
    trials_end_well,
]


def figures(record):
    for kind in filter(record.get, DOCUMENTED):
        outcomes = Counter(event.get("error") or event.get("outcome", "answered") for event in record[kind])
        times = sorted(event["ended"] - event["began"] for event in record[kind] if "ended" in event)
        yield f"{kind}: {dict(outcomes)}, p95 {times[len(times) * 95 // 100]:.2f} s, longest {times[-1]:.1f} s"
        single = [failed(event) for event, roles in under_single_faults(record, kind) if roles]
        yield f"  {sum(single)} failed of {len(single)} that met the fault of one node or zone"
    for kind in filter(record.get, ["backup", "grants", "visit", "intrusion"]):
        yield f"{kind}: {dict(Counter(event.get('error', 'done') for event in record[kind]))}"
    for how in ["late", "cursor"]:
        slow = [query for query in record["query"] if query["name"].endswith(how)]
        times = sorted(round(query["ended"] - query["began"]) for query in slow if "rows" in query)
        yield f"{how}: answered after {times} s, and {dict(Counter(q['error'] for q in slow if 'error' in q))}"
    yield f"given up as killers: {sum(looked_like_a_killer(record, event) for event in statements(record))}"
    yield f"lookups beside a lost bucket: {dict(Counter(e.get('error', 'answered') for e in record['lookup']))}"
    yield f"versions seen: {len({version for _, version in answers(record)})}, faults: {len(record['fault'])}"
    yield from (f"freed after {e['how']}: {max(e['seconds']):.1f} s" for e in record["freeing"] if "seconds" in e)
    timed = [(e["ended"] - e["began"], e) for e in record["timed"] if "ended" in e]
    yield from (f"{e['what']}: {seconds:.1f} s" for seconds, e in timed if seconds > 2 or not e.get("routine"))
    yield f"insults: {dict(Counter(e.get('error', 'answered') for e in record['insult']))}"
    for what in sorted({e["what"] for e in record["size"]}):
        yield f"{what} held up to {max(e['bytes'] for e in record['size'] if e['what'] == what) / 2**20:.0f} MiB"
