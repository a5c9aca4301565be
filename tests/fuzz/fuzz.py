"""Sends damaged inputs to a running cluster's first coordinator.

    python3 tests/fuzz/fuzz.py CLUSTER_DIR 0-999999    # inputs by number; one number prints that input too

An input's number is its seed. A finding is a hang, a node that has died or panicked, an internal error, or a
coordinator that is still at work afterwards or has grown by more than a GiB. Only the panics in KNOWN_PANICS
are not.
"""

import base64
import collections
import json
import multiprocessing
import random
import re
import struct
import sys
import time
import urllib.parse
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

import pyarrow as pa
from pyarrow import flight

import corpus
import mutators
from cluster import nodes_in
from raw_client import PATIENCE_S, RawClient, dial, message, sasl_start, send_and_hang_up, startup, strings

MOST_GROWTH_BYTES = 1 << 30
BATCH = 500
# Here datafusion-substrait unwraps a field that a plan may lack. The planner catches that, and refuses the plan.
KNOWN_PANICS = {
    f"datafusion-substrait-55.2.0/src/logical_plan/consumer/{place}"
    for place in [
        "expr/if_then.rs:47",
        "plan.rs:54",
        "rel/aggregate_rel.rs:147",
        "rel/join_rel.rs:37",
        "rel/join_rel.rs:40",
        "utils.rs:511",
        "utils.rs:541",
    ]
}


class Fuzzer:
    """Each target makes one input, sends it, and returns the SQLSTATEs and messages that came back."""

    def __init__(self, coordinator, show=lambda _: None):
        url, self.http_url = urllib.parse.urlsplit(coordinator.url), urllib.parse.urlsplit(coordinator.http)
        self.address, self.login = (url.hostname, url.port), (url.username, urllib.parse.unquote(url.password))
        self.basic = b"Basic " + base64.b64encode(":".join(self.login).encode())
        self.flight_client = flight.connect(f"grpc://{self.http_url.netloc}")
        self.session, self.show = None, show

    def exchange(self, data):
        self.show(data)
        session, self.session = self.session or RawClient(self.address, *self.login), None
        errors, lives = session.exchange(data)
        self.session = session if lives else None
        return errors

    def hang_up(self, connection, data):
        self.show(data)
        replies = send_and_hang_up(connection, data).decode(errors="replace")
        return re.findall(r'(?:\0C|"sqlstate":")(\w{5})(?:\0M|")([^\0]*)', replies)

    def greeting(self, dice):
        parts = [
            dice.choice([b"", b"", struct.pack("!ii", 8, 80877104), struct.pack("!ii", 8, 80877103)]),
            dice.choice([startup(self.login[0])] * 3 + [struct.pack("!4i", 16, 80877102, 1, 2)]),
            sasl_start(b"n,,n=,r=nonce"),
            message(b"p", b"c=biws,r=nonce,p=" + base64.b64encode(bytes(32))),
        ]
        return self.hang_up(dial(self.address), mutators.bytes_(dice, b"".join(parts)))

    def framing(self, dice):
        session = RawClient(self.address, *self.login)
        session.replies.close()
        return self.hang_up(session.socket, mutators.bytes_(dice, b"".join(message(*m) for m in corpus.extended(dice))))

    def messages(self, dice):
        messages = corpus.extended(dice)
        at = dice.choice([0, 2, 2, 2, 2, dice.randrange(len(messages))])
        match dice.randrange(8):
            case 0:
                messages.insert(dice.randrange(len(messages)), messages.pop(at) if dice.randrange(2) else messages[at])
            case 1:
                messages[at] = (bytes([dice.choice(b"QPBDECHSdcfp")]), messages[at][1])
            case _:
                messages[at] = (messages[at][0], mutators.bytes_(dice, messages[at][1]))
        return self.exchange(b"".join(message(*each) for each in messages))

    def statements(self, dice):
        text = mutators.sql(dice, dice.choice(corpus.STATEMENTS), corpus.STATEMENTS)
        return self.exchange(message(b"Q", strings(f"BEGIN; {text}")))

    def plans(self, dice):
        def change_text(key, text):
            if key == "substrait" and len(text) % 4 == 0 and re.fullmatch(r"[\w+/]+=*", text, re.A):
                return base64.b64encode(mutators.bytes_(dice, base64.b64decode(text))).decode()
            return mutators.sql(dice, text, corpus.QUERIES)

        document = dice.choice(corpus.PLANS)
        if "substrait" in (first := document["fragments"][0]) and dice.randrange(4):
            document = corpus.plan(first | {"substrait": change_text("substrait", first["substrait"])})
        else:
            document = mutators.json(dice, document, change_text)
        text = json.dumps(document)
        if dice.randrange(8) == 0:
            text = mutators.bytes_(dice, text.encode()).decode(errors="replace").replace("\0", "")
        return self.exchange(message(b"Q", strings(f"SUBMIT $plan${text}$plan$")))

    def loads(self, dice):
        options, data = dice.choice(corpus.LOADS)
        data = mutators.bytes_(dice, data)
        return self.exchange(corpus.copy_in(options, data, cut=dice.randint(0, len(data))))

    def http(self, dice):
        path, body = dice.choice(
            [("sql", {"sql": "SELECT $1 + 1", "parameters": [2], "limit": 1}), ("plans?explain=plan", corpus.PLANS[1])]
        )
        body = json.dumps(mutators.json(dice, body, lambda _, text: mutators.sql(dice, text, corpus.QUERIES))).encode()
        head = b"POST /v1/%b HTTP/1.1\r\nHost: b\r\nAuthorization: %b\r\nContent-Type: application/json\r\n"
        request = head % (path.encode(), self.basic) + b"Content-Length: %d\r\n\r\n%b" % (len(body), body)
        return self.hang_up(dial((self.http_url.hostname, self.http_url.port)), mutators.bytes_(dice, request))

    def flight(self, dice):
        def field(number, data):
            """Protocol Buffers, for fewer than 16,384 bytes."""
            return bytes([number << 3 | 2, len(data) & 0x7F | 0x80, len(data) >> 7 & 0x7F]) + data

        def command(name, body):
            return field(1, b"type.googleapis.com/arrow.flight.protocol.sql." + name) + field(2, body)

        def upload(data):
            table = pa.ipc.open_stream(dice.choice(corpus.LOADS[3:])[1]).read_all().slice(0, 1)
            writer, _ = client.do_put(flight.FlightDescriptor.for_command(data), table.schema, options)
            with writer:
                writer.write(table)

        client = self.flight_client
        options = flight.FlightCallOptions(timeout=PATIENCE_S, headers=[(b"authorization", self.basic)])
        oid, text, _ = dice.choice(corpus.PARAMETERS)
        handle = field(1, json.dumps({"sql": "SELECT $1", "parameters": [[oid, text.decode()]]}).encode())
        name, body, call = dice.choice(
            [
                (b"TicketStatementQuery", handle, lambda data: client.do_get(flight.Ticket(data), options).read_all()),
                (
                    b"CommandGetTables",
                    field(3, b"k_n%"),
                    lambda data: client.do_get(flight.Ticket(data), options).read_all(),
                ),
                (b"CommandPreparedStatementQuery", handle, upload),
                (
                    b"ActionCreatePreparedStatementRequest",
                    field(1, b"SELECT i FROM kinds WHERE d = $1"),
                    lambda data: list(client.do_action(("CreatePreparedStatement", data), options)),
                ),
            ]
        )
        data = (
            command(name, mutators.bytes_(dice, body))
            if dice.randrange(4)
            else mutators.bytes_(dice, command(name, body))
        )
        self.show(data)
        try:
            call(data)
        except flight.FlightTimedOutError as error:
            raise TimeoutError from error
        except (pa.ArrowException, flight.FlightError) as error:
            return re.findall(r"message: (\w{5}): (.*)", str(error)) or [("gRPC", str(error))]
        return []


TARGETS = {
    "greeting": 8,
    "framing": 4,
    "messages": 22,
    "statements": 10,
    "plans": 20,
    "loads": 30,
    "http": 4,
    "flight": 2,
}


def run_batch(coordinator, numbers, show=lambda _: None):
    fuzzer, outcomes, findings = Fuzzer(coordinator, show), collections.Counter(), []
    for number in numbers:
        dice = random.Random(number)
        [target] = dice.choices(list(TARGETS), TARGETS.values())
        try:
            errors = getattr(fuzzer, target)(dice)
        except TimeoutError:
            errors = [("hang", f"no answer in {PATIENCE_S} s")]
        except ConnectionError as error:
            return outcomes, findings + [f"input {number}: the coordinator has gone: {error!r}"]
        outcomes[target, "refused" if errors else "no error"] += 1
        outcomes["timed out", number] += any("statement timeout" in text for _, text in errors)
        findings += [f"input {number} ({target}): {text[:300]}" for code, text in errors if code in ("hang", "XX000")]
    return outcomes, findings


def peak_bytes(node):
    return int(re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{node.pid}/status").read_text())[1]) << 10


def comes_to_rest(node):
    """Work that outlives its statement's timeout would keep a whole core busy."""

    def ticks():
        return sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    for _ in range(PATIENCE_S // 2):
        before = ticks()
        time.sleep(2)
        if ticks() - before < 20:
            return True
    return False


def fuzz(nodes, numbers, processes=8):
    """Returns how the inputs of each target ended, and the findings."""
    coordinator = next(node for node in nodes if node.role == "coordinator")
    with coordinator.connect() as db:
        db.execute(corpus.SET_UP)
    before, outcomes, findings = peak_bytes(coordinator), collections.Counter(), []
    if len(numbers) == 1:
        return run_batch(coordinator, numbers, show=print)
    batches = [(coordinator, numbers[start : start + BATCH]) for start in range(0, len(numbers), BATCH)]
    with multiprocessing.get_context("spawn").Pool(processes) as pool:
        for counted, found in pool.starmap(run_batch, batches, chunksize=1):
            outcomes, findings = outcomes + counted, findings + found
    findings += [f"{node.name} has died" for node in nodes if not node.is_running()]
    panics = (re.findall(r"panicked at (?:\S*/registry/src/[^/]+/)?(\S+?:\d+)", node.log.read_text()) for node in nodes)
    findings += [f"a panic at {place}" for place in sorted(set().union(*panics) - KNOWN_PANICS)]
    if coordinator.is_running() and (growth := peak_bytes(coordinator) - before) > MOST_GROWTH_BYTES:
        findings.append(f"the coordinator's memory grew by {growth >> 20} MiB")
    if coordinator.is_running() and not comes_to_rest(coordinator):
        suspects = [number for kind, number in outcomes if kind == "timed out"]
        findings.append(f"the coordinator is still at work, perhaps on one of the inputs {suspects}")
    return outcomes, findings


if __name__ == "__main__":
    first, _, last = sys.argv[2].partition("-")
    outcomes, findings = fuzz(nodes_in(sys.argv[1]), range(int(first), int(last or first) + 1))
    for target in TARGETS:
        print(f"{target:12} {outcomes[target, 'refused']:8} refused {outcomes[target, 'no error']:8} without an error")
    print(*findings, f"{len(findings)} findings", sep="\n")
    sys.exit(bool(findings))
