"""The tables of where the time goes: each phase beside its limit, the machines' shares, and the long tail."""

import math
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from statistics import mean

from plan import GENERATOR, ROLES, STORAGE
from results import TICKS_PER_SECOND, HostResults, Results, Usage, compute_percentile, print_table

SATURATED_SHARE = 0.9
HIGH_STOLEN_SHARE = 0.1
MIN_TAIL_SECONDS = 2
MIN_SAMPLED_SECONDS = 4


@dataclass(frozen=True)
class Phase:
    """`end_times` has infinity for a host that did not finish."""

    name: str
    start_time: float
    end_times: list[tuple[float, HostResults]]

    def compute_seconds(self, percentile: float) -> float:
        return compute_percentile((end_time for end_time, _ in self.end_times), percentile) - self.start_time


def find_start_phase(results: Results) -> list[Phase]:
    hosts = [each for each in results.list_hosts(STORAGE) if each.start_times]
    end_times = [(each.find_ready_time(each.start_times[0]), each) for each in hosts]
    return [Phase("start", min(each.start_times[0] for each in hosts), end_times)] if hosts else []


def list_job_phases(results: Results, job: str) -> list[Phase]:
    spans_by_phase: dict[tuple[str, int], list[tuple[float, float, HostResults]]] = {}
    for generator in results.list_hosts(GENERATOR):
        marks = [line for line in generator.timelines.get(job, []) if "phase" in line]
        counts: Counter[str] = Counter()
        for mark, following in pairwise([*marks, {"time": math.inf}]):
            counts[mark["phase"]] += 1
            spans = spans_by_phase.setdefault((mark["phase"], counts[mark["phase"]]), [])
            spans.append((mark["time"], following["time"], generator))
    phases = [
        Phase(name, min(span[0] for span in spans), [span[1:] for span in spans])
        for (name, _), spans in spans_by_phase.items()
        if name != "end"
    ]
    return sorted(phases, key=lambda phase: phase.start_time)


def describe_limit(results: Results, phase: Phase, job: str) -> str:
    """Returns the least time that the plan's limits allow, and how it is counted."""
    plan, limits = results.plan, results.plan.limits
    site_bytes = plan.record_count * limits.stored_bytes_per_record
    host_count = min(len(plan.list_hosts(STORAGE, site)) for site in plan.list_sites())
    node_megabytes = site_bytes * plan.replica_count / host_count / 1e6
    match phase.name:
        case "load":
            generator_megabytes = site_bytes / len(plan.list_hosts(GENERATOR)) / 1e6
            seconds = max(
                node_megabytes / min(limits.disk_mb_per_second, limits.network_mb_per_second),
                generator_megabytes / limits.network_mb_per_second,
            )
            return f"{seconds:.1f} s: {node_megabytes:,.0f} MB into a node, {generator_megabytes:,.0f} from a generator"
        case "scan" | "audit":
            usages = results.list_usages(STORAGE, phase.start_time, phase.start_time + MIN_SAMPLED_SECONDS)
            megabytes = max((value for usage in usages for value in usage.list_values("stored_bytes")), default=0) / 1e6
            megabytes /= plan.replica_count * len(plan.list_sites()) if phase.name == "scan" else 1
            return f"{megabytes / limits.disk_mb_per_second:.1f} s: a node reads {megabytes:,.0f} MB"
        case "traffic":
            second_count = max(sum("phase" not in line for line in each.timelines[job]) for _, each in phase.end_times)
            return f"{second_count} s: the schedule"
        case _:
            return ""


def explain_host(results: Results, subject: HostResults, start_time: float, end_time: float) -> str:
    """Names the faults and the saturated resources of `subject`, and of the nodes with a generator's partitions."""
    partitions = results.plan.list_partitions(subject.host)
    related = [subject, *(each for each in results.list_hosts(STORAGE) if each.list_partitions() & partitions)]
    findings: list[tuple[float, str]] = []
    for each in related:
        name = each.host.name
        if any(start_time <= time <= end_time for time in each.start_times[1:]):
            findings.append((2, f"{name} restarted"))
        if usage := each.select_usage(start_time, end_time):
            if (share := usage.compute_cpu_share("steal_ticks")) > HIGH_STOLEN_SHARE:
                findings.append((1 + share, f"{name} had {share:.0%} stolen"))
            if (share := usage.compute_busy_share()) > SATURATED_SHARE:
                findings.append((share, f"{name} had its CPUs {share:.0%} busy"))
            if (share := usage.compute_disk_busy_share()) > SATURATED_SHARE:
                findings.append((share, f"{name} had its disk {share:.0%} busy"))
    return "; ".join(text for _, text in sorted(findings, reverse=True)[:3]) or "no fault and no saturated machine"


def explain_tail(results: Results, phase: Phase) -> str:
    end_time, last = max(phase.end_times, key=lambda end: end[0])
    if math.isinf(end_time):
        return "unfinished: " + ", ".join(each.host.name for time, each in phase.end_times if math.isinf(time))[:200]
    if phase.compute_seconds(100) - phase.compute_seconds(50) < MIN_TAIL_SECONDS:
        return "no tail"
    text = explain_host(results, last, phase.start_time, end_time)
    if last.host.role == GENERATOR:
        counts = [len(results.plan.list_partitions(each.host)) for _, each in phase.end_times]
        if (ratio := len(results.plan.list_partitions(last.host)) / compute_percentile(counts, 50)) > 1:
            text += f"; {ratio:.1f} times the median share's partitions"
    return f"{last.host.name}: {text}"


def format_usage(usages: list[Usage]) -> list[str]:
    def format_share(counter: str) -> str:
        return f"{mean(usage.compute_cpu_share(counter) for usage in usages):.0%}"

    def format_spread(values: list[float], pattern: str) -> str:
        return "; ".join(format(compute_percentile(values, percentile), pattern) for percentile in (50, 100))

    def format_rate(counter: str, unit: float) -> str:
        return format_spread([usage.compute_rate(counter) / unit for usage in usages], ",.0f")

    other_shares = [usage.compute_busy_share() - usage.compute_cpu_share("process_user_ticks") for usage in usages]
    return [
        format_share("process_user_ticks"),
        f"{mean(other_shares):.0%}",
        format_share("iowait_ticks"),
        format_share("idle_ticks"),
        format_spread([usage.compute_cpu_share("steal_ticks") for usage in usages], ".0%"),
        format_spread([usage.compute_process_cores() for usage in usages], ".1f"),
        format_spread([usage.compute_disk_busy_share() for usage in usages], ".0%"),
        format_rate("disk_read_bytes", 1e6),
        format_rate("disk_written_bytes", 1e6),
        format_rate("sent_bytes", 1e6),
        format_rate("sent_packet_count", 1),
    ]


def describe_threads(usages: list[Usage]) -> str:
    """Returns the mean cores of the busiest groups of threads."""
    cores: Counter[str] = Counter()
    for usage in usages:
        samples = [{"time": each["time"], **each["thread_ticks"]} for each in usage.samples if "thread_ticks" in each]
        for name in samples[-1].keys() - {"time"} if len(samples) > 1 else []:
            cores[name] += round(100 * Usage(samples).compute_rate(name) / TICKS_PER_SECOND)
    return ", ".join(f"{name} {total / 100 / len(usages):.2f}" for name, total in cores.most_common(3))


def print_phases(results: Results, phases: list[Phase], job: str) -> None:
    print_table(
        ["Phase", "Limit", "Half, s", "90%, s", "Last, s", "Why the last was last"],
        [
            [
                phase.name,
                describe_limit(results, phase, job),
                *(f"{phase.compute_seconds(percentile):.1f}" for percentile in (50, 90, 100)),
                explain_tail(results, phase),
            ]
            for phase in phases
        ],
    )
    rows = []
    for phase in phases:
        seconds = phase.compute_seconds(90)
        for role in ROLES if seconds >= MIN_SAMPLED_SECONDS and phase.name not in ("settle", "barrier") else []:
            if usages := results.list_usages(role, phase.start_time, phase.start_time + seconds):
                rows.append([phase.name, role, *format_usage(usages), describe_threads(usages)])
    print_table(
        [
            *("Until 90%", "Machines", "Computing", "Sending", "On disk", "Waiting", "Stolen", "Lineal's cores"),
            *("Disk busy", "Read, MB/s", "Written, MB/s", "Sent, MB/s", "Packets/s", "Cores by thread"),
        ],
        rows,
    )
