"""The collected output of all hosts, and the figures that follow from one host's samples."""

import gzip
import json
import math
import os
from collections.abc import Iterable
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path

from plan import Host, Plan, StepError, read_plan
from sampler import SAMPLES_FILE_NAME, Sample
from steps import HOST_FILE_NAME, PLAN_FILE_NAME, RESULT_SUFFIX, STARTS_FILE_NAME, TIMELINE_SUFFIX

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_COUNTERS = ("user_ticks", "kernel_ticks", "idle_ticks", "iowait_ticks", "steal_ticks")


def compute_percentile(values: Iterable[float], percentile: float) -> float:
    """Returns NaN if there are no values."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * percentile / 100) - 1)] if ordered else math.nan


def print_table(header: list[str], rows: list[list[str]]) -> None:
    if rows:
        print()
        for row in (header, ["---"] * len(header), *rows):
            print(f"| {' | '.join(row)} |")


@dataclass(frozen=True)
class Usage:
    """One host's samples that cover a period."""

    samples: list[Sample]

    @property
    def seconds(self) -> float:
        return float(self.samples[-1]["time"] - self.samples[0]["time"])

    def compute_increase(self, counter: str) -> float:
        """Ignores the decrease of a counter at a restart."""
        values = [sample[counter] for sample in self.samples if counter in sample]
        return float(sum(max(0, later - earlier) for earlier, later in pairwise(values)))

    def compute_rate(self, counter: str) -> float:
        return self.compute_increase(counter) / self.seconds

    def compute_cpu_share(self, counter: str) -> float:
        return self.compute_increase(counter) / max(1, sum(map(self.compute_increase, CPU_COUNTERS)))

    def compute_busy_share(self) -> float:
        return self.compute_cpu_share("user_ticks") + self.compute_cpu_share("kernel_ticks")

    def compute_process_cores(self) -> float:
        return (self.compute_rate("process_user_ticks") + self.compute_rate("process_kernel_ticks")) / TICKS_PER_SECOND

    def compute_disk_busy_share(self) -> float:
        return self.compute_rate("disk_busy_ms") / 1000

    def list_values(self, gauge: str) -> list[float]:
        return [sample[gauge] for sample in self.samples if gauge in sample]


@dataclass(frozen=True)
class HostResults:
    host: Host
    result_paths: dict[str, Path]
    samples: list[Sample]
    start_times: list[float]
    timelines: dict[str, list[Sample]]

    def select_usage(self, start_time: float, end_time: float) -> Usage | None:
        """Returns the samples from the last one before `start_time` to the first after `end_time`."""
        first = max(0, sum(sample["time"] <= start_time for sample in self.samples) - 1)
        samples = self.samples[first : sum(sample["time"] < end_time for sample in self.samples) + 1]
        return Usage(samples) if len(samples) > 1 else None

    def find_ready_time(self, start_time: float) -> float:
        times = (sample["time"] for sample in self.samples if sample["time"] > start_time and sample.get("ready"))
        return next(times, math.inf)

    def list_partitions(self) -> set[int]:
        return {partition for sample in self.samples for partition in sample.get("partitions", [])}


@dataclass(frozen=True)
class Results:
    plan: Plan
    hosts: list[HostResults]

    def list_hosts(self, role: str, site: str | None = None) -> list[HostResults]:
        return [each for each in self.hosts if each.host.role == role and site in (None, each.host.site)]

    def list_usages(self, role: str, start_time: float, end_time: float) -> list[Usage]:
        return [usage for each in self.list_hosts(role) if (usage := each.select_usage(start_time, end_time))]


def read_results(directory: Path) -> Results:
    """If a host was collected several times, the copy with the most samples counts, with the result files of all."""
    host_files = sorted(directory.rglob(HOST_FILE_NAME))
    if not host_files:
        raise StepError(f"no subdirectory of {directory} has a {HOST_FILE_NAME}")
    plan = read_plan(host_files[-1].with_name(PLAN_FILE_NAME))
    copies = sorted((_read_host(plan, path) for path in host_files), key=lambda each: len(each.samples))
    hosts_by_index: dict[int, HostResults] = {}
    for each in copies:
        earlier = hosts_by_index.get(each.host.index, each)
        hosts_by_index[each.host.index] = replace(each, result_paths=earlier.result_paths | each.result_paths)
    return Results(plan, [hosts_by_index[index] for index in sorted(hosts_by_index)])


def _read_host(plan: Plan, host_file: Path) -> HostResults:
    directory = host_file.parent
    suffix = f"{TIMELINE_SUFFIX}.gz"
    return HostResults(
        host=plan.get_host(json.loads(host_file.read_text())["index"]),
        result_paths={path.name.removesuffix(RESULT_SUFFIX): path for path in directory.glob(f"*{RESULT_SUFFIX}")},
        samples=_read_lines(directory / f"{SAMPLES_FILE_NAME}.gz"),
        start_times=[line["time"] for line in _read_lines(directory / f"{STARTS_FILE_NAME}.gz")],
        timelines={path.name.removesuffix(suffix): _read_lines(path) for path in directory.glob(f"*{suffix}")},
    )


def _read_lines(path: Path) -> list[Sample]:
    """Skips the partial lines of a writer that was killed."""
    documents = []
    for line in gzip.decompress(path.read_bytes()).splitlines() if path.exists() else []:
        try:
            documents.append(json.loads(line))
        except ValueError:
            continue
    return documents
