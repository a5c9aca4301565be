"""Ways to falsify a record, each with the promise that must then object."""

import chains
import ledgers
import verdict
from apiaries import FLAGS_PER_WORD
from jars import TALLY
from reference import answers_of


def last_answer(record, name="every table/sql"):
    return [query for query in record["query"] if "rows" in query and query["name"].endswith(name)][-1]


def take_out(query, batch, parts=None):
    own = {(part, label): (n, total) for part, label, n, total in answers_of(batch)["every table"]}
    for row in query["rows"]:
        if parts is None or row[0] in parts:
            n, total = own.get((row[0], row[1]), (0, 0))
            row[2:] = row[2] - n, row[3] - total


def repeat_a_row(record):
    rows = last_answer(record)["rows"]
    rows.append(next(row for row in rows if row[0] != "version"))


def pad_a_lease_twice(record):
    next(row for row in last_answer(record, "hot side/sql")["rows"] if row[1] == "1/-9+0")[2] += 1


def drop_the_best_row(record):
    rows = last_answer(record, "top rows/sql")["rows"]
    rows.remove(next(row for row in rows if row[0] == "answer"))


def refuse_a_login(record):
    next(login for login in record["login"] if "error" not in login).update(error="lost", message="")
    record["fault"].append({"how": "kill", "nodes": [["worker", "another"]], "began": float("inf")})


def tear_a_commit(record):
    take_out(last_answer(record), verdict.confirmed(record)[0]["batch"], parts=["hives"])


def lose_a_commit(record):
    take_out(last_answer(record), verdict.confirmed(record)[0]["batch"])


def answer_from_the_past(record):
    first, _ = verdict.answers(record)[0]
    last_answer(record).update(name=first["name"], rows=first["rows"])


def refuse_a_visible_commit(record):
    verdict.confirmed(record)[0].update(outcome=None, error="58000")


def fork_the_order(record):
    last_answer(record)["rows"] = [["version", "9999", 1, 1 << FLAGS_PER_WORD - 1]]


def fail_during(how, role):
    def falsify(record):
        query = last_answer(record)
        query.update(error="58000", message="")
        record["fault"].append({"how": how, "nodes": [[role, "another"]], "began": query["began"]})

    return falsify


def see(choose):
    """The last look at the remade table sees something else."""

    def falsify(record):
        looks = [look for look in record["look"] if isinstance(look.get("saw"), list) and look["saw"]]
        looks[-1]["saw"] = choose(looks[0]["saw"], looks[-1]["saw"])

    return falsify


def read_a_newer_row(name):
    def falsify(record):
        next(row for row in last_answer(record, name)["rows"] if row[0] == "answer")[2] += 1

    return falsify


def fail_a_late_plan(record):
    queries = (query for query, _ in verdict.under_single_faults(record, "query"))
    next(query for query in queries if query["name"].endswith("/late")).update(error="58000", message="")


def look_up(**outcome):
    return lambda record: record["lookup"].append({"sql": "a lookup", "count": 4, **outcome})


def glance(falsify_rows):
    def falsify(record):
        first, *_, last = (glance for glance in record["glance"] if "rows" in glance)
        last["rows"] = falsify_rows(first["rows"], last["rows"])

    return falsify


def part_of(rows, *parts):
    return [row for row in rows if row[0] in parts]


def time_out_a_visible_refresh(record):
    next(each for each in record["refresh"] if each.get("outcome") == "COMMIT").update(outcome=None, error="57014")


def ignore_the_zone(record):
    next(each for each in record["zoned"] if "rows" in each and each["zone"] == "UTC")["zone"] = "Europe/Oslo"


def outlast_a_timeout(record):
    commit = verdict.confirmed(record)[0]
    commit["commit_sent"] = commit["ended"] - 31


def blame_deaths_that_never_were(record):
    query = next(query for query in record["query"] if query["name"].endswith("/late"))
    query.update(error="58000", message="two workers died")
    record["fault"] = [{"how": "kill", "nodes": [["worker", "another"]], "began": query["began"]}]


def blame_deaths_in_turn(record):
    query = next(query for query in record["query"] if query["name"].endswith("/late"))
    query.update(error="58000", message="4 workers died in turn")
    times = [query["began"] + n * (query["ended"] - query["began"]) / 5 for n in range(1, 5)]
    record["fault"] = [{"how": "kill", "nodes": [["worker", "another"]], "began": at, "ended": at} for at in times]


DOCTORED = [
    (blame_deaths_in_turn, verdict.old_versions_stay_readable),
    (blame_deaths_that_never_were, verdict.old_versions_stay_readable),
    (glance(lambda old, _: old), verdict.transactional_ddl),
    (glance(lambda _, new: part_of(new, "version", "lids")), verdict.transactional_ddl),
    (glance(lambda old, new: part_of(old, "frames", "lids") + part_of(new, "version")), verdict.transactional_ddl),
    (time_out_a_visible_refresh, verdict.transactional_ddl),
    (ignore_the_zone, verdict.time_zones),
    (outlast_a_timeout, verdict.commits_obey_timeouts),
    (lambda record: record["size"].append({"what": "a worker", "bytes": 2, "limit_bytes": 1}), verdict.bounded),
    (see(lambda dropped, _: dropped), verdict.remade_table),
    (see(lambda dropped, present: dropped + present), verdict.remade_table),
    (see(lambda *_: "absent"), verdict.remade_table),
    (read_a_newer_row("/cursor"), verdict.exact_rows_of_one_version),
    (read_a_newer_row("/late"), verdict.exact_rows_of_one_version),
    (repeat_a_row, verdict.exact_rows_of_one_version),
    (tear_a_commit, verdict.exact_rows_of_one_version),
    (pad_a_lease_twice, verdict.exact_rows_of_one_version),
    (drop_the_best_row, verdict.exact_rows_of_one_version),
    (lambda record: last_answer(record, "top groups/sql")["rows"].reverse(), verdict.ordered_rows),
    (lambda record: verdict.confirmed(record)[0].update(outcome="ROLLBACK"), verdict.documented_errors),
    (lambda record: record["timed"].append({"what": "a stop", "began": 0, "limit_s": 1}), verdict.within_limits),
    (refuse_a_login, verdict.availability),
    (lose_a_commit, verdict.freshness),
    (answer_from_the_past, verdict.freshness),
    (refuse_a_visible_commit, verdict.nothing_uncommitted),
    (fork_the_order, verdict.one_order),
    (lambda record: last_answer(record).update(error="XX000", message=""), verdict.documented_errors),
    (lambda record: last_answer(record).pop("ended"), verdict.no_endless_wait),
    (lambda record: record["freeing"].append({"how": "cancel", "seconds": [0, 10.1]}), verdict.freed),
    (lambda record: last_answer(record).pop("rows"), verdict.recovered),
    (fail_during("kill", "catalog"), verdict.availability),
    (fail_a_late_plan, verdict.old_versions_stay_readable),
    (fail_during("drain", "worker"), verdict.planned_changes),
    (look_up(needs_lost=False, error="58000"), verdict.lost_buckets),
    (look_up(needs_lost=True, rows=[[0]]), verdict.lost_buckets),
]


def recount(name, falsify_rows, tallied=True, kind="count"):
    """The last such answer gets other rows, made from the first one's and its own."""

    def falsify(record):
        reads = [read for read in record[kind] if "rows" in read and name in (None, read["name"])]
        *earlier, last = (read for read in reads if bool(chains.tallies(read)) == tallied and not read.get("final"))
        first = next(read for read in earlier if read["name"] == last["name"])
        last["rows"] = falsify_rows(first["rows"], last["rows"])

    return falsify


def tallies_of(rows, wanted=True):
    return [row for row in rows if (row[1] == TALLY) == wanted]


def leave_a_keeper_behind(old, new):
    return [row for row in old if row[0] == 1] + [row for row in new if row[0] != 1]


def end_a_turn(was, **outcome):
    def falsify(record):
        turns = (turn for turn in record["turn"] if was in (turn.get("outcome"), turn.get("error")))
        next(turn for turn in turns if turn["keeper"] == (was != "40001")).update(outcome)

    return falsify


def miscount_a_change(record):
    next(turn for turn in chains.chain(record, 1) if turn["counts"][0])["counts"][0] += 1


def conflict_without_a_cause(record):
    end_a_turn("ROLLBACK", error="40001", message="")(record)
    record["fault"] = []


DOCTORED_JARS = [
    (recount("grades/view", lambda old, new: tallies_of(old, False) + tallies_of(new)), chains.exact_and_fresh_jars),
    (recount("cached", lambda old, _: old), chains.exact_and_fresh_jars),
    (recount("cached", lambda old, _: old, tallied=False), chains.exact_and_fresh_jars),
    (recount("indexed", lambda _, new: new[1:], tallied=False), chains.exact_and_fresh_jars),
    (recount("keyed", lambda _, new: new + new[:1], tallied=False), chains.exact_and_fresh_jars),
    (recount(None, lambda old, _: old, tallied=False, kind="backup"), chains.exact_and_fresh_jars),
    (miscount_a_change, chains.exact_and_fresh_jars),
    (recount("grades", leave_a_keeper_behind), chains.one_order_of_keepers),
    (end_a_turn("40001", outcome="COMMIT", error=None), chains.no_lost_update),
    (end_a_turn("COMMIT", outcome=None, error="58000"), chains.no_lost_update),
    (end_a_turn("ROLLBACK", error="23505", message=""), chains.duplicates_have_causes),
    (conflict_without_a_cause, chains.conflicts_have_causes),
    (lambda record: record["visit"][-1].update(granted=False, answered=True), chains.grants_bind),
]


def rebalance(ledger, falsify_rows):
    def falsify(record):
        last = [each for each in record["balance"] if each["ledger"] == ledger and each.get("rows")][-1]
        last["rows"] = falsify_rows(last["rows"], [each for each in record["posting"] if each["ledger"] == ledger])

    return falsify


def with_a_broken_upload(rows, postings):
    return [*rows, ledgers.whole(next(each["entry"] for each in postings if each["ending"] != "whole"))]


def doubled(rows, _):
    return [[entry, 2 * count, 2 * total] for entry, count, total in rows[:1]] + rows[1:]


def with_a_lone_conflict(kind, error):
    def falsify(record):
        loser = {"id": -1, "kind": kind, "ledger": "swapped", "entry": -1, "error": error, "message": "doctored"}
        record[kind].append(loser | {"began": 1, "ended": 2})

    return falsify


DOCTORED_RACES = [
    (with_a_lone_conflict("posting", "42P01"), ledgers.conflicts_have_rivals),
    (with_a_lone_conflict("migration", "40001"), ledgers.conflicts_have_rivals),
    (rebalance("swapped", lambda rows, _: sorted(rows)[1:]), ledgers.balanced_ledgers),
    (rebalance("shadowed", lambda *_: []), ledgers.balanced_ledgers),
    (rebalance("recolumned", lambda rows, _: [[*rows[0][:2], None], *rows[1:]]), ledgers.balanced_ledgers),
    (rebalance("labelled", doubled), ledgers.balanced_ledgers),
    (rebalance("uploaded", with_a_broken_upload), ledgers.balanced_ledgers),
    (lambda record: record["intrusion"][0].update(outcome="MERGE 1"), ledgers.intruders_are_refused),
    (lambda record: record["trial"][0].update(expected=True, got=False), verdict.trials_end_well),
]
