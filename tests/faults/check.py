"""Holds the record of a run against each promise in docs/guarantees.md. It needs no cluster.

scripts/faults check DIR
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

import bank
import hauling
import history
import lapsing
import reshaping
import versions
from clients import STATEMENT_TIMEOUT_S

FREED_WITHIN_S = 10
SUCCESS_MIN = 0.999
SURVIVED = {
    "queries": {"no fault", "one worker", "another coordinator", "one etcd member"},
    "commits": {"no fault", "one worker", "another coordinator"},
}

QUERY_ERRORS = {"53000", "58000"}
COMMIT_ERRORS = QUERY_ERRORS | {"40003", "40001", "53100"}
ENDS_CONNECTIONS = {"kill", "restart", "empty_disk", "old_disk"}
STOPS_ETCD = {"full_disk", "flip_bytes"}


class Record:
    def __init__(self, events, dashboards):
        self.events, self.dashboards = defaultdict(list, events), dashboards
        outcomes = {event["id"]: event for event in self.events["ended"]}
        # A request, with its outcome. It was sent `at`, and `ended` is None if nothing ever came back.
        self.requests = []
        for sent in self.events["sent"]:
            outcome = outcomes.get(sent["id"], {})
            self.requests.append(outcome | sent | {"ended": outcome.get("at")})
        self.commits = [each for each in self.requests if each["kind"] == "commit"]
        self.answers = [each for each in self.requests if "rows" in each]
        self._faults = defaultdict(list)
        for fault in self.events["fault"]:
            self._faults[fault["node"]].append(fault)

    @classmethod
    def read(cls, folder):
        return cls(history.read(folder), json.loads((Path(folder) / "dashboards.json").read_text()))

    def of_bank(self):
        """The same run, with the requests of the clients that change rows."""
        return Record(self.events | {event: self.events[f"bank {event}"] for event in ("sent", "ended")}, {})

    def faults_of(self, node, since, until):
        return [fault for fault in self._faults[node] if fault["began"] <= until and since <= fault["at"]]

    def circumstances(self, request):
        """What was wrong with the cluster, or being repaired, while the request ran."""
        until = request["ended"] or math.inf
        rounds = [each for each in self.events["round"] if each["began"] <= until and request["at"] <= each["at"]]
        roles = {each["faults"][0][0] if len(each["faults"]) == 1 else "storm" for each in rounds}
        # The connection may have been lost while it was idle, and the repair be over. `clear_errors` checks that.
        if request.get("error") in ("lost", "57P01") and "storm" not in roles:
            return "its own coordinator"
        if len(roles) > 1 or "storm" in roles:
            return "several faults"
        if any(self.faults_of(request["coordinator"], each["began"], each["at"]) for each in rounds):
            return "its own coordinator"
        names = {"worker": "one worker", "coordinator": "another coordinator", "catalog": "one etcd member"}
        names["catalogs"] = "most etcd members"
        return names[roles.pop()] if roles else "no fault"

    def successes(self):
        """For queries and commits in each circumstance: the requests that were meant to succeed."""
        groups = defaultdict(list)
        for request in self.requests:
            if request["style"] != "impatient" and request.get("last") != "ROLLBACK" and request["ended"]:
                what = "commits" if request["kind"] == "commit" else "queries"
                groups[what, self.circumstances(request)].append(request)
        return groups


def _same_cell(expected, got):
    if isinstance(expected, float) and got is not None:
        return math.isclose(expected, float(got), rel_tol=1e-9)
    return expected == got or (None not in (expected, got) and str(expected) == str(got))


def exact_dashboards(record):
    for read in record.answers:
        if read["kind"] == "freight":
            expected, got = record.dashboards[read["name"]]["variants"][read["variant"]]["rows"], read["rows"]
            if len(expected) != len(got):
                yield "exact answer", f"{len(got)} rows for {len(expected)}", read
            elif expected != got:
                pairs = zip(expected, got)
                wrong = [(a, b) for a, b in pairs if len(a) != len(b) or not all(map(_same_cell, a, b))]
                if wrong:
                    yield "exact answer", f"{wrong[0][1]} for {wrong[0][0]}", read


def exact_books(record):
    return versions.breaches(record.commits, [read for read in record.answers if read["kind"] == "books"])


def exact_expiry(record):
    return lapsing.breaches(record.events["lapsing"])


def exact_large_writes(record):
    return hauling.breaches(record.events["hauling"], *(event["at"] for event in record.events["upgraded"]))


def exact_through_layouts(record):
    yield from reshaping.breaches(events := record.events["reshaping"])
    if events and not reshaping.outcomes(events, "change")["confirmed"]:
        yield "harness", "the record has no confirmed change of layout", None


def clear_errors(record):
    for request in record.requests:
        error = request.get("error")
        if error in ("lost", "57P01"):
            faults = record.faults_of(request["coordinator"], request["connected"], request["ended"])
            is_expected = any(fault["kind"] in ENDS_CONNECTIONS for fault in faults)
        elif error == "57014":
            # No fault lasts as long as the other sessions' timeout, so reaching it is `no_hang`'s business.
            is_expected = request["style"] == "impatient" or request["ended"] - request["at"] >= STATEMENT_TIMEOUT_S
        else:
            is_expected = error in (COMMIT_ERRORS if request["kind"] == "commit" else QUERY_ERRORS)
        if error and (not is_expected or request.get("census")):
            yield "clear error", f"{error}: {request['message']}", request


def no_hang(record):
    for request in record.requests:
        if request["ended"] is None:
            yield "no hang", "nothing ever came back", request
        elif (seconds := request["ended"] - request["at"]) >= STATEMENT_TIMEOUT_S:
            yield "no hang", f"took {seconds:.0f} s", request


def availability(record):
    for (what, when), requests in record.successes().items():
        failed = [request for request in requests if "error" in request]
        if when in SURVIVED[what] and len(failed) > len(requests) * (1 - SUCCESS_MIN):
            summary = f"{len(failed)} of {len(requests)} {what} failed with {when}"
            yield "availability", f"{summary}, first with {failed[0]['message']}", failed[0]


def nothing_left(record):
    for event in record.events["idle"] + record.events["abandoned"]:
        cause = event.get("way", "the last query")
        if event["left"] or event["seconds"] > FREED_WITHIN_S:
            yield "no leak", f"{event['seconds']:.1f} s after {cause}: {str(event['left'])[:300]}", None
        if event.get("sqlstate") not in (None, "57014"):
            yield "clear error", f"{event['sqlstate']!r} after {cause}", None


def nodes_live(record):
    spent = []
    for death in record.events["died"]:
        # etcd stops by design on a disk that it cannot write or read, and relies on being started again. That
        # excuses one stop for each such fault, and the member must then recover like any other node.
        recent = record.faults_of(death["node"], death["at"] - 60, death["at"])
        excuses = [each for each in recent if each["kind"] in STOPS_ETCD and each not in spent]
        spent += excuses
        if death["role"] != "catalog" or not excuses:
            yield "no crash", f"{death['node']} ended by itself: {death['log']}", None
    for trouble in record.events["trouble"]:
        yield trouble["promise"], trouble["what"], None


def changing_rows(record):
    own = record.of_bank()
    if own.requests:
        yield from bank.breaches(own.commits, own.answers)
        own.requests = [request for request in own.requests if not bank.is_contended(request)]
        for check in (clear_errors, no_hang, availability):
            yield from check(own)


def enough_was_seen(record):
    """A run in which nothing happened proves nothing."""
    seen = {
        "dashboard": any(read["kind"] == "freight" for read in record.answers),
        "confirmed commit": any(map(versions.is_confirmed, record.commits)),
        "census": any(read.get("census") for read in record.answers),
        "fault": record.events["fault"],
    }
    return (("harness", f"the record has no {what}", None) for what, found in seen.items() if not found)


CHECKS = [
    exact_dashboards,
    exact_books,
    changing_rows,
    exact_expiry,
    exact_large_writes,
    exact_through_layouts,
    clear_errors,
    no_hang,
    availability,
    nothing_left,
    nodes_live,
    enough_was_seen,
]


def breaches(record):
    """For each broken promise, a line about each time."""
    found, start = defaultdict(list), record.events["began"][0]["at"]
    for promise, what, request in (breach for check in CHECKS for breach in check(record)):
        if request:
            about = f"{request.get('name', 'commit')} ({request['style']}, {request['coordinator']})"
            what = f"{request['id']} at {request['at'] - start:.1f} s, {about}: {what}"
        found[promise].append(what)
    return dict(found)


def summary(record):
    faults, commits = record.events["fault"], record.commits
    kinds = Counter(read["kind"] for read in record.answers)
    yield f"{len(faults)} faults, {sum(fault['leader'] for fault in faults)} of them on etcd's leader"
    for role in sorted({fault["role"] for fault in faults}):
        yield f"  {role}: {dict(sorted(Counter(f['kind'] for f in faults if f['role'] == role).items()))}"
    yield f"{len(record.answers)} answers checked: {kinds['freight']} dashboards, {kinds['books']} of the books"
    for cache in record.events["cache"]:
        yield f"{cache['hits']} partial aggregates came from the workers' caches, since each last started"
    confirmed, unknown = sum(map(versions.is_confirmed, commits)), sum(map(versions.is_unknown, commits))
    yield f"{len(commits)} transactions: {confirmed} confirmed, {unknown} of unknown outcome"
    if (own := record.of_bank()).requests:
        outcomes = Counter(f"{each['name']} {each.get('error', 'confirmed')}" for each in own.commits)
        yield f"{len(own.answers)} reads of changing rows checked; changes: {dict(sorted(outcomes.items()))}"
    seals, batches = (
        sum(it["seals"] for it in record.events["sealed"]),
        sum("confirmed" in it for it in record.events["lapsing"]),
    )
    yield f"{seals} seals installed, and {batches} batches of old rows expired"
    yield f"writes on workers: {dict(Counter(it['outcome'] for it in record.events['hauling'] if 'outcome' in it))}"
    for what in ("change", "write") if record.events["reshaping"] else ():
        yield f"{what}s of tables that change their layouts: {dict(reshaping.outcomes(record.events['reshaping'], what))}"
    for (what, when), requests in sorted(record.successes().items()):
        seconds = sorted(request["ended"] - request["at"] for request in requests)
        errors = dict(Counter(request["error"] for request in requests if "error" in request))
        times = f"p95 {seconds[len(seconds) * 95 // 100]:5.2f} s, longest {seconds[-1]:5.2f} s"
        yield f"  {what:8}{when:20}{len(requests):7}  {times}  {errors or ''}"
    for way in dict.fromkeys(event["way"] for event in record.events["abandoned"]):
        seconds = [f"{event['seconds']:.2f}" for event in record.events["abandoned"] if event["way"] == way]
        aim = 1 if way in ("cancel", "disconnect", "timeout") else 6
        yield f"freed after {way}: {', '.join(seconds)} s (the aim is {aim} s)"


def main(folder):
    record = Record.read(folder)
    print(*summary(record), sep="\n")
    found = breaches(record)
    for promise, lines in found.items():
        print(f"BROKEN: {promise}, {len(lines)} times", *lines[:5], sep="\n  ")
    if not found:
        print("Every promise held.")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else __doc__)
