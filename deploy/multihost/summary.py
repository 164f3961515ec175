"""Prints the report of a run as Markdown."""

import json
import math
import subprocess
from collections import Counter
from pathlib import Path

from faults import print_catch_ups, print_restarts
from phases import explain_host, find_start_phase, list_job_phases, print_phases
from plan import GENERATOR, QUEUE, ROLES, STORAGE, StepError
from results import HostResults, Results, compute_percentile, print_table, read_results
from sampler import Sample

LEGEND = """
Pairs are the median machine and the highest. Computing is Lineal's user time. Sending is all other CPU time: system
calls, interrupts and other processes, such as a tunnel. On disk is idle time with I/O pending, which omits
asynchronous reads: see also the disk's busy time."""


def print_summary(directory: Path, selected_job: str | None, interval_seconds: int, lineal: Path) -> None:
    results = read_results(directory)
    plan = results.plan
    counts = ", ".join(f"{len(plan.list_hosts(role))} {role}" for role in ROLES)
    print(f"# {plan.record_count:,} records at {len(plan.list_sites())} sites; hosts: {counts}\n{LEGEND}")
    sampled_hosts = {each.host for each in results.hosts if each.samples}
    if missing := [host.name for host in plan.hosts if host not in sampled_hosts]:
        print(f"\n**No samples of {', '.join(missing)}.** Run the save step before you collect a directory.")
    start_times = {
        job: lines[0]["time"]
        for each in results.list_hosts(GENERATOR)
        for job, lines in each.timelines.items()
        if lines
    }
    if selected_job is None:
        print_phases(results, find_start_phase(results), "")
    elif selected_job not in start_times:
        raise StepError(f"--job is {selected_job}; expected one of {sorted(start_times)}")
    jobs = sorted(start_times, key=lambda job: start_times[job])
    for job, end_time in zip(jobs, [*(start_times[job] for job in jobs[1:]), math.inf], strict=False):
        if selected_job in (None, job):
            print_job(results, job, end_time, interval_seconds, lineal)


def print_job(results: Results, job: str, next_job_time: float, interval_seconds: int, lineal: Path) -> None:
    print(f"\n## {job}")
    phases = list_job_phases(results, job)
    print_phases(results, phases, job)
    seconds = [line for each in results.list_hosts(GENERATOR) for line in list_seconds(each, job)]
    if not seconds:
        return
    start_time = min(line["time"] for line in seconds) - 1
    end_time = max(line["time"] for line in seconds)
    print(f"\nThe traffic began at Unix time {start_time:.1f}. Latencies by interval are those of the median second.")
    print_timeline(results, job, start_time, interval_seconds)
    print_worst_generators(results, job, start_time, end_time)
    print_restarts(results, job, start_time, next_job_time)
    print_catch_ups(results, start_time, next_job_time)
    paths = [each.result_paths[job] for each in results.list_hosts(GENERATOR) if job in each.result_paths]
    paths = [path for path in paths if path.stat().st_size > 0]
    if not paths:
        print("\n**No generator has a result.**")
        return
    merge = subprocess.run(
        [lineal, "bench", "merge", *paths], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )
    print(f"\n```text\n{merge.stdout.strip()}\n```")
    # The verdict covers the seconds after the warm-up.
    measured_time = end_time - json.loads(paths[0].read_text())["workload"]["duration_seconds"]
    times = list_exchange_times(results.list_hosts(GENERATOR), measured_time, end_time)
    print(
        f"\nBare exchange in that period: {format_percentiles(times, (50, 99, 99.9))} ms at p50; p99; p99.9,"
        f" of {len(times):,}, of which {times.count(math.inf):,} failed."
    )


def list_seconds(generator: HostResults, job: str) -> list[Sample]:
    return [line for line in generator.timelines.get(job, []) if "phase" not in line]


def list_exchange_times(generators: list[HostResults], start_time: float, end_time: float) -> list[float]:
    return [
        math.inf if milliseconds is None else milliseconds
        for each in generators
        for sample in each.samples
        if start_time < sample["time"] <= end_time
        for milliseconds in sample.get("exchange_ms", [])
    ]


def format_percentiles(values: list[float], percentiles: tuple[float, ...]) -> str:
    return "; ".join(f"{compute_percentile(values, percentile):,.1f}" for percentile in percentiles)


def compute_median_latency(seconds: list[Sample], latency_class: str, percentile: str) -> float:
    latencies = (line["latency_ms"].get(latency_class) for line in seconds)
    return compute_percentile((float(latency[percentile]) for latency in latencies if latency), 50)


def format_traffic(seconds: list[Sample], second_count: int) -> list[str]:
    good_count, error_count = (sum(line[name] for line in seconds) for name in ("good_operations", "errors"))
    causes: Counter[str] = sum((Counter(line["errors_by_cause"]) for line in seconds), Counter())
    return [
        f"{good_count / second_count:,.0f}",
        " ".join(
            [f"{error_count / max(1, good_count + error_count):.3%}", *(name for name, _ in causes.most_common(2))]
        ),
        "; ".join(f"{compute_median_latency(seconds, 'local_read', name):,.1f}" for name in ("p50", "p99")),
        *(f"{compute_median_latency(seconds, name, 'p99'):,.1f}" for name in ("at_master", "send_delay")),
    ]


TRAFFIC_HEADER = ["Good/s", "Errors", "Local read p50; p99, ms", "At master p99", "Send delay p99", "Bare p50; p99"]


def print_timeline(results: Results, job: str, start_time: float, interval_seconds: int) -> None:
    generators = results.list_hosts(GENERATOR)
    seconds_by_generator = [list_seconds(each, job) for each in generators]
    rows = []
    for offset in range(0, max(map(len, seconds_by_generator)), interval_seconds):
        parts = [seconds[offset : offset + interval_seconds] for seconds in seconds_by_generator]
        second_count = max(map(len, parts))
        period = (start_time + offset, start_time + offset + second_count)
        usages = {role: results.list_usages(role, *period) for role in ROLES}
        rows.append(
            [
                str(offset),
                *format_traffic([line for part in parts for line in part], second_count),
                format_percentiles(list_exchange_times(generators, *period), (50, 99)),
                *(
                    format_percentiles([100 * usage.compute_busy_share() for usage in usages[role]], (50, 100))
                    for role in (STORAGE, QUEUE, GENERATOR)
                ),
                f"{max((lag for usage in usages[STORAGE] for lag in usage.list_values('lag_ms')), default=0):,.0f}",
                f"{sum(usage.compute_increase('failovers') for usage in usages[STORAGE]):.0f}",
            ]
        )
    print_table(["From, s", *TRAFFIC_HEADER, "Storage CPU, %", "Queue", "Generator", "Most lag, ms", "Failovers"], rows)


def print_worst_generators(results: Results, job: str, start_time: float, end_time: float) -> None:
    def compute_rank(generator: HostResults) -> tuple[int, float]:
        seconds = list_seconds(generator, job)
        return sum(line["errors"] for line in seconds), compute_median_latency(seconds, "local_read", "p99")

    generators = [each for each in results.list_hosts(GENERATOR) if list_seconds(each, job)]
    print_table(
        ["Worst generators", *TRAFFIC_HEADER, "It and its nodes"],
        [
            [
                each.host.name,
                *format_traffic(list_seconds(each, job), len(list_seconds(each, job))),
                format_percentiles(list_exchange_times([each], start_time, end_time), (50, 99)),
                explain_host(results, each, start_time, end_time),
            ]
            for each in sorted(generators, key=compute_rank, reverse=True)[:3]
        ],
    )
