"""The figures of a timed run, and a verdict on each line of what passes."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from monday import host
from monday.background import JOBS_EVERY_S
from monday.check import Checked
from monday.driver import Record, Sample, Summaries
from monday.setup import Setup

PAGE_P95_S, PAGE_P99_S, UNSEEN_P95_S, AD_HOC_P95_S, COMMIT_P95_S = 3, 10, 10, 60, 2
SUMMARIES_DISK = 0.2
# So many readings of the summaries make one stretch, which then has many pages.
STEP = 5
FAILED_SHARE, YEARS_RATIO = 0.001, 1.3
STRETCH_S = 300


@dataclass(frozen=True)
class Verdict:
    line: str
    # None if that part was not run.
    passes: bool | None
    figures: str = ""

    def __str__(self) -> str:
        word = "not run" if self.passes is None else "pass" if self.passes else "FAIL"
        return f"{word:<8}{self.line:<34}{self.figures}"


def percentile(samples: list[Sample], part: float) -> float:
    """By nearest rank. Of no samples it is infinite, so that nothing passes unmeasured."""
    return sorted(sample.took_s for sample in samples)[math.ceil(part * len(samples)) - 1] if samples else math.inf


def between(samples: list[Sample], start_s: float, end_s: float) -> list[Sample]:
    return [sample for sample in samples if start_s <= sample.due_s < end_s]


def failures(samples: list[Sample]) -> int:
    return sum(math.isinf(sample.took_s) for sample in samples)


def _grouped(samples: list[Sample], key: Callable[[Sample], str] = lambda it: it.name) -> dict[str, list[Sample]]:
    groups = defaultdict(list)
    for sample in samples:
        groups[key(sample)].append(sample)
    return dict(sorted(groups.items()))


def _within_target(line: str, groups: dict[str, list[Sample]]) -> Verdict:
    worst = [
        max(((percentile(pages, part), name) for name, pages in groups.items()), default=(math.inf, "no pages"))
        for part in (0.95, 0.99)
    ]
    (p95, at_p95), (p99, at_p99) = worst
    return Verdict(
        line, p95 <= PAGE_P95_S and p99 <= PAGE_P99_S, f"p95 {p95:.2f} s ({at_p95}), p99 {p99:.2f} s ({at_p99})"
    )


def _p95(line: str, samples: list[Sample], most_s: float) -> Verdict:
    p95 = percentile(samples, 0.95)
    return Verdict(line, p95 <= most_s, f"p95 {p95:.2f} s of {len(samples)}") if samples else Verdict(line, None)


def page_verdicts(record: Record, setup: Setup) -> list[Verdict]:
    pages = between(record.pages, 0, setup.duration_s)
    seen, failed = [page for page in pages if page.name != "unseen"], failures(pages)
    return [
        _within_target("each class of pages", _grouped(seen)),
        _within_target(
            "each five minutes", _grouped(seen, lambda page: f"from {page.due_s // STRETCH_S * STRETCH_S:.0f} s")
        ),
        _p95("dashboards never seen", [page for page in pages if page.name == "unseen"], UNSEEN_P95_S),
        Verdict("pages that failed", failed < FAILED_SHARE * len(pages), f"{failed} of {len(pages)}"),
    ]


def other_verdicts(record: Record, setup: Setup) -> list[Verdict]:
    return [
        _p95("ad hoc queries", between(record.ad_hoc, 0, setup.duration_s), AD_HOC_P95_S),
        _p95("commits", between(record.commits, 0, setup.duration_s), COMMIT_P95_S),
        _jobs(between(record.jobs, 0, setup.duration_s)),
        _tails([tail_bytes for _, tail_bytes in record.tails]),
        _unsummarised(record.summaries),
        _summaries_disk(record),
        _restart(record, setup),
        _nodes(record.faults),
    ]


def _jobs(jobs: list[Sample]) -> Verdict:
    line, slowest_s = "each job in its slot", percentile(jobs, 1)
    return (
        Verdict(line, slowest_s <= JOBS_EVERY_S, f"the slowest of {len(jobs)} took {slowest_s:.1f} s")
        if jobs
        else Verdict(line, None)
    )


def _tails(sizes: list[int]) -> Verdict:
    """Tails rise and fall, so the least of the last fifth of the run is held against the most of the first."""
    line, fifth = "rows not yet sealed", math.ceil(len(sizes) / 5)
    if not sizes:
        return Verdict(line, None)
    first, last = max(sizes[:fifth]), min(sizes[-fifth:])
    return Verdict(line, last <= first, f"{first / 1e6:.1f} MB at the start, {last / 1e6:.1f} MB at the end")


def _unsummarised(samples: list[Summaries]) -> Verdict:
    """Queries make the summaries, so what is not yet summarised is what they have to read. It is judged as tails are."""
    steps = [(b.read_rows - a.read_rows, b.spared_rows - a.spared_rows) for a, b in itertools.pairwise(samples[::STEP])]
    # A worker that starts again counts from nothing.
    shares = [read / (read + spared) for read, spared in steps if read > 0 and spared >= 0]
    line, fifth = "rows not yet summarised", math.ceil(len(shares) / 5)
    if not shares:
        return Verdict(line, None)
    first, last, mean = max(shares[:fifth]), min(shares[-fifth:]), sum(shares) / len(shares)
    return Verdict(line, last <= first, f"{first:.0%} at the start, {last:.0%} at the end, {mean:.0%} on average")


def _summaries_disk(record: Record) -> Verdict:
    line = "disk for summaries"
    if not record.summaries:
        return Verdict(line, None)
    share = max(sample.bytes for sample in record.summaries) / record.other_bytes
    return Verdict(line, share <= SUMMARIES_DISK, f"{share:.1%} more at most")


def _restart(record: Record, setup: Setup) -> Verdict:
    line = "after all workers restart"
    if "restart" not in setup.parts:
        return Verdict(line, None)
    seen = [page for page in record.pages if page.name != "unseen"]
    watched_s = setup.recovery_s / 2

    def after(seconds: float) -> Verdict:
        start_s = setup.restart_s + seconds
        return _within_target(line, {f"from {seconds:.0f} s after": between(seen, start_s, start_s + watched_s)})

    verdict = after(setup.recovery_s)
    late_s = max((second + 1 for second in range(int(setup.recovery_s)) if not after(second).passes), default=0)
    return Verdict(line, verdict.passes, verdict.figures + f"; back after {late_s} s" * bool(verdict.passes))


def _nodes(faults: list[Sample]) -> Verdict:
    line, endless = "every node comes back", [fault.name for fault in faults if math.isinf(fault.took_s)]
    return Verdict(line, not endless if faults else None, "".join(f"not after: {name}" for name in endless))


def own_figures(record: Record) -> dict[str, float]:
    """Whether the run measured the engine. The process that makes the faults times nothing."""
    lags = [strain.p99_lag_s for strain in record.strains if strain.part != "control"]
    late_s, cores = max(percentile(record.delays, 0.99), *lags), sum(strain.cores for strain in record.strains)
    return host.figures(late_s, cores, record.stolen_share)


def answers(checked: Checked) -> Verdict:
    figures = f"{len(checked.problems)} of the {checked.checked} that were checked, of {checked.answers}"
    figures += f"; {checked.undecided} undecided" * bool(checked.undecided)
    figures += f", {checked.too_large} for lack of memory" * bool(checked.too_large)
    is_known = checked.problems or (checked.checked and not checked.too_large)
    return Verdict("wrong or stale answers", not checked.problems if is_known else None, figures)


def years(page_ms: list[float]) -> Verdict:
    """From the CPU for a page with five years and with ten."""
    line = "twice the years"
    if not page_ms:
        return Verdict(line, None)
    five, ten = page_ms
    return Verdict(
        line, ten <= YEARS_RATIO * five, f"{ten / five:.2f} times the CPU for a page: {ten:.0f} ms against {five:.0f}"
    )


def describe(record: Record, setup: Setup) -> str:
    lines = []
    for heading, samples in {"pages": record.pages, "tiles": record.tiles}.items():
        measured = between(samples, 0, setup.duration_s)
        lines.append(f"\n{heading:<14}{'count':>7}{'failed':>8}{'p50 s':>9}{'p95 s':>9}{'p99 s':>9}{'in 3 s':>9}")
        for name, group in (_grouped(measured) | {"all": measured}).items():
            figures = "".join(f"{percentile(group, part):>9.3f}" for part in (0.5, 0.95, 0.99))
            timely = sum(sample.took_s <= PAGE_P95_S for sample in group) / max(len(group), 1)
            lines.append(f"{name:<14}{len(group):>7}{failures(group):>8}{figures}{timely:>9.1%}")
    lines += ["", *(f"at {fault.due_s:.0f} s, for {fault.took_s:.0f} s: {fault.name}" for fault in record.faults)]
    lines.append(
        "cores in use: "
        + ", ".join(f"{role} {seconds / setup.duration_s:.2f}" for role, seconds in record.cpu_s.items())
    )
    lines.append(
        f"the driver sent 99% of the pages within {1000 * percentile(record.delays, 0.99):.0f} ms of their time"
    )
    for part in dict.fromkeys(strain.part for strain in record.strains):
        own = [strain for strain in record.strains if strain.part == part]
        p99_ms, most_ms = 1000 * max(it.p99_lag_s for it in own), 1000 * max(it.most_lag_s for it in own)
        cores, starved = sum(it.cores for it in own), max(it.starved_share for it in own)
        lines.append(
            f"  {part} ({len(own)}): {cores:.2f} cores, behind by {p99_ms:.0f} ms at p99 and {most_ms:.0f} at most,"
            f" {starved:.0%} of the time waiting for a core"
        )
    return "\n".join(lines)
