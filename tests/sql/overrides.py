"""Session settings that force, on small data, what Berth would otherwise do only on large data."""

# The first value of each has the effect of the default.
OVERRIDES = {
    "berth.join": ["auto", "colocated", "bucket_shuffle", "broadcast", "shuffle"],
    "berth.join_filters": ["auto", "off", "on"],
    "berth.always_split": ["off", "on"],
    "berth.width": ["auto", "widest"],
    "berth.skew_splitting": ["auto", "always"],
    "berth.inline_bytes": ["1GB", "100", "0"],
    "berth.wave_bytes": ["1GB", "2000", "100"],
    "berth.routing": ["auto", "direct", "relayed"],
    "berth.hedging": ["auto", "always"],
}


def statements(settings):
    """Sets every override, so that nothing is left from an earlier query."""
    return "; ".join(f"SET {name} = '{settings.get(name, values[0])}'" for name, values in OVERRIDES.items())


def draw(rng):
    share = rng.choice([0.1, 0.5, 0.9])
    return {name: rng.choice(values[1:]) for name, values in OVERRIDES.items() if rng.random() < share}


def each():
    """No override, each one alone, and each join strategy with all the others on."""
    alone = [{name: value} for name, values in OVERRIDES.items() for value in values[1:]]
    everything = {name: values[-1] for name, values in OVERRIDES.items()}
    return [{}, *alone, *(everything | {"berth.join": join} for join in OVERRIDES["berth.join"])]
