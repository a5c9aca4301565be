"""The record of a run: a folder of JSON lines, one file for each process, on the host's monotonic clock."""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path

now = time.monotonic


class Recorder:
    def __init__(self, folder, name):
        self._file = (Path(folder) / f"{name}.jsonl").open("a", buffering=1)
        self._lock = threading.Lock()

    def write(self, event, **fields):
        line = json.dumps({"event": event, "at": now(), **fields}, default=str, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def read(folder):
    """Every event, by its kind, in the order of time."""
    events = defaultdict(list)
    for path in Path(folder).glob("*.jsonl"):
        with path.open() as lines:
            for event in map(json.loads, lines):
                events[event["event"]].append(event)
    for alike in events.values():
        alike.sort(key=lambda event: event["at"])
    return events
