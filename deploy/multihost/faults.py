"""The tables of restarts and of catch-ups, which are found in the samples."""

import math
from dataclasses import dataclass

from plan import GENERATOR, QUEUE, STORAGE
from results import HostResults, Results, compute_percentile, print_table
from sampler import Sample

CAUGHT_UP_LAG_MS = 1000
MIN_CUT_SECONDS = 10
MAX_GAP_SECONDS = 10
QUEUE_COPY_COUNT = 3
SECONDS_AFTER_RESTART = 30


@dataclass(frozen=True)
class Outage:
    """One node's, from its last sample until its restart."""

    host_results: HostResults
    down_time: float
    restart_time: float


def print_restarts(results: Results, job: str, start_time: float, end_time: float) -> None:
    seconds = [
        line for each in results.list_hosts(GENERATOR) for line in each.timelines.get(job, []) if "errors" in line
    ]
    rows = []
    for outages in _group_overlapping_outages(_list_outages(results, start_time, end_time)):
        down_time, restart_time = outages[0].down_time, max(outage.restart_time for outage in outages)
        affected = [line for line in seconds if down_time <= line["time"] <= restart_time + SECONDS_AFTER_RESTART]
        ready_seconds = [
            outage.host_results.find_ready_time(outage.restart_time) - outage.restart_time
            for outage in outages
            if outage.host_results.host.role == STORAGE
        ]
        errors = sorted(_count_errors(each, job, down_time, restart_time) for each in results.list_hosts(GENERATOR))
        rows.append(
            [
                outages[0].host_results.host.name + (f" and {len(outages) - 1} more" if len(outages) > 1 else ""),
                f"{down_time - start_time:.0f}",
                f"{restart_time - start_time:.0f}",
                f"{max(ready_seconds):.0f}" if ready_seconds else "",
                f"{sum(errors):,}; {errors[-1]:,}",
                *(_format_slowest(affected, name) for name in ("local_read", "at_master", "remote_write")),
            ]
        )
    header = ["Nodes", "Last seen, s", "Restarted, s", "Ready after, s"]
    header.append(f"Errors until {SECONDS_AFTER_RESTART} s later; of one generator")
    print_table([*header, "Slowest local read, ms", "At the master", "Remote write, beyond its round trip"], rows)


def print_catch_ups(results: Results, start_time: float, end_time: float) -> None:
    rows = []
    for site in results.plan.list_sites():
        hosts = results.list_hosts(STORAGE, site)
        for first_time, last_time in _list_episodes(hosts):
            heal_time = _find_heal_time(hosts, first_time, last_time)
            if heal_time - first_time >= MIN_CUT_SECONDS and start_time <= first_time <= end_time:
                figures = _describe_catch_up(results, hosts, (first_time, heal_time, last_time))
                rows.append([site, f"{first_time - start_time:.0f}", *figures])
    header = ["Site", "Behind from, s", "Cut for, s", "Peak lag, s", "Peak backlog, messages", "Copies"]
    print_table([*header, "Caught up after the heal: half; 90%; last node, s", "Limit", "Last node"], rows)


def _list_outages(results: Results, start_time: float, end_time: float) -> list[Outage]:
    outages = []
    for each in results.hosts:
        alive_times = [sample["time"] for sample in each.samples if "resident_bytes" in sample]
        for restart_time in (time for time in each.start_times[1:] if start_time <= time <= end_time):
            down_time = max((time for time in alive_times if time < restart_time), default=restart_time)
            outages.append(Outage(each, down_time, restart_time))
    return outages


def _group_overlapping_outages(outages: list[Outage]) -> list[list[Outage]]:
    groups: list[list[Outage]] = []
    for outage in sorted(outages, key=lambda outage: outage.down_time):
        if not groups or all(earlier.restart_time < outage.down_time for earlier in groups[-1]):
            groups.append([])
        groups[-1].append(outage)
    return groups


def _count_errors(generator: HostResults, job: str, down_time: float, restart_time: float) -> int:
    lines = generator.timelines.get(job, [])
    return sum(
        line.get("errors", 0) for line in lines if down_time <= line["time"] <= restart_time + SECONDS_AFTER_RESTART
    )


def _format_slowest(seconds: list[Sample], latency_class: str) -> str:
    maxima = [
        float(line["latency_ms"][latency_class]["max"]) for line in seconds if latency_class in line["latency_ms"]
    ]
    text = f"{max(filter(math.isfinite, maxima), default=math.nan):,.0f}"
    return f"{text}, in seconds without errors" if math.inf in maxima else text


def _is_behind(sample: Sample) -> bool:
    return bool(
        sample.get("unreachable_count") or sample.get("copy_count") or sample.get("lag_ms", 0) > CAUGHT_UP_LAG_MS
    )


def _list_episodes(hosts: list[HostResults]) -> list[tuple[float, float]]:
    """Returns the periods in which any of `hosts` was behind another site."""
    episodes: list[tuple[float, float]] = []
    for time in sorted(sample["time"] for each in hosts for sample in each.samples if _is_behind(sample)):
        continues = episodes and time - episodes[-1][1] <= MAX_GAP_SECONDS
        episodes.append((episodes.pop()[0] if continues else time, time))
    return episodes


def _find_heal_time(hosts: list[HostResults], first_time: float, last_time: float) -> float:
    """A node that restarted or led nothing was cut only briefly, so the heal is the median node's."""
    cut_times_by_host = (
        [
            sample["time"]
            for sample in each.samples
            if sample.get("unreachable_count") and first_time <= sample["time"] <= last_time
        ]
        for each in hosts
    )
    return compute_percentile((max(times, default=first_time) for times in cut_times_by_host), 50)


def _describe_catch_up(results: Results, hosts: list[HostResults], times: tuple[float, float, float]) -> list[str]:
    first_time, heal_time, last_time = times
    usages = {each.host.name: usage for each in hosts if (usage := each.select_usage(first_time, last_time + 1))}
    durations = {name: _find_caught_up_time(usage.samples, heal_time) - heal_time for name, usage in usages.items()}
    message_count = sum(max(usage.list_values("lag_messages"), default=0) for usage in usages.values())
    limits = results.plan.limits
    megabytes = message_count * limits.log_bytes_per_write / 1e6
    queue_count = len(results.plan.list_hosts(QUEUE, hosts[0].host.site))
    link_seconds = megabytes / len(hosts) / limits.network_mb_per_second
    disk_seconds = megabytes * min(1, QUEUE_COPY_COUNT / queue_count) / limits.disk_mb_per_second
    return [
        f"{heal_time - first_time:.0f}",
        f"{max(max(usage.list_values('lag_ms'), default=0) for usage in usages.values()) / 1000:.0f}",
        f"{message_count:,.0f}",
        f"{sum(usage.compute_increase('completed_copies') for usage in usages.values()):.0f}",
        "; ".join(f"{compute_percentile(durations.values(), percentile):.0f}" for percentile in (50, 90, 100)),
        f"links {link_seconds:.0f} s, queue disks {disk_seconds:.0f} s",
        max(durations, key=lambda name: durations[name]),
    ]


def _find_caught_up_time(samples: list[Sample], heal_time: float) -> float:
    """Returns the time of the sample after the last that is behind, or infinity if there is none."""
    behind_time = max([heal_time, *(sample["time"] for sample in samples if _is_behind(sample))])
    return next((sample["time"] for sample in samples if sample["time"] > behind_time), math.inf)
