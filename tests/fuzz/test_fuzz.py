import json
from random import Random

import corpus
from cluster import Cluster
from fuzz import TARGETS, Fuzzer, fuzz
from raw_client import message, strings


def test_damaged_inputs_harm_nothing(tmp_path):
    with Cluster(tmp_path, workers=2) as cluster:
        outcomes, findings = fuzz(cluster.nodes, range(20_000), processes=4)
        assert findings == []
        assert all(outcomes[target, "refused"] for target in TARGETS)
        assert cluster.sql("SELECT count(*) FROM kinds") == [(2,)]


def test_the_undamaged_inputs_are_accepted(cluster):
    """Otherwise the fuzzer would never get past the first check."""
    cluster.sql(corpus.SET_UP)
    inputs = [message(b"Q", strings(query)) for query in corpus.QUERIES]
    inputs += [message(b"Q", strings(f"SUBMIT $${json.dumps(plan)}$$")) for plan in corpus.PLANS]
    inputs += [corpus.copy_in(options, data, cut=5) for options, data in corpus.LOADS]
    inputs += [b"".join(message(*each) for each in corpus.extended(Random(seed))) for seed in range(200)]
    fuzzer = Fuzzer(cluster.coordinators[0])
    assert [
        (data, errors) for data in inputs if b"kinds WHERE i = $1" not in data and (errors := fuzzer.exchange(data))
    ] == []
