"""Records one machine's counters, and those of its node, as lines of JSON."""

import http.client
import json
import os
import re
import shutil
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

import exchange
from plan import GENERATOR, STORAGE, Host, Plan
from processes import BackgroundProcess, read_stat_fields

SAMPLES_FILE_NAME = "samples.jsonl"
INTERVAL_SECONDS = 2
SAMPLES_PER_THREAD_SAMPLE = 10
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512
REPLICA_COUNTERS = ("requests", "commits", "applied_mutations", "failovers", "completed_copies", "copied_bytes")

Sample = dict[str, Any]


def fetch_http(host: Host, path: str) -> bytes | None:
    """Returns the body of a successful answer from the host's own node."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{host.address}:{host.http_port}{path}", timeout=1.5) as response:
            return bytes(response.read())
    except (OSError, http.client.HTTPException):
        return None


def read_machine_counters() -> Sample:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:])
    cpu = dict(zip(CPU_STATES, ticks, strict=False))
    disks = [
        [int(word) for word in (device / "stat").read_text().split()]
        for device in Path("/sys/block").iterdir()
        if (device / "device").exists()
    ]
    interfaces = [
        [int(word) for word in line.partition(":")[2].split()]
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return {
        "user_ticks": cpu["user"] + cpu["nice"],
        "kernel_ticks": cpu["system"] + cpu["irq"] + cpu["softirq"],
        "idle_ticks": cpu["idle"],
        "iowait_ticks": cpu["iowait"],
        "steal_ticks": cpu["steal"],
        "disk_read_count": sum(disk[0] for disk in disks),
        "disk_read_bytes": SECTOR_BYTES * sum(disk[2] for disk in disks),
        "disk_written_bytes": SECTOR_BYTES * sum(disk[6] for disk in disks),
        "disk_busy_ms": max((disk[9] for disk in disks), default=0),
        # A tunnel's traffic passes two interfaces, so the busiest one counts.
        "received_bytes": max(interface[0] for interface in interfaces),
        "sent_bytes": max(interface[8] for interface in interfaces),
        "sent_packet_count": max(interface[9] for interface in interfaces),
        "retransmission_count": int(values[names.index("RetransSegs")]),
    }


def read_process_counters(pid: int, includes_threads: bool) -> Sample:
    fields = read_stat_fields(Path(f"/proc/{pid}/stat"))
    if not fields:
        return {}
    sample: Sample = {
        "process_user_ticks": int(fields[11]),
        "process_kernel_ticks": int(fields[12]),
        "resident_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
    }
    if includes_threads:
        sample["thread_ticks"] = read_thread_ticks(pid)
    return sample


def read_thread_ticks(pid: int) -> dict[str, int]:
    """Returns the CPU time of the process's threads, by name without digits."""
    ticks: Counter[str] = Counter()
    try:
        for task in Path(f"/proc/{pid}/task").iterdir():
            if fields := read_stat_fields(task / "stat"):
                name = re.sub(r"[-#\d]+$", "", (task / "comm").read_text().strip())
                ticks[name] += int(fields[11]) + int(fields[12])
    except (FileNotFoundError, ProcessLookupError):
        return {}
    return dict(ticks.most_common(6))


def fetch_node_counters(host: Host) -> Sample:
    body = fetch_http(host, "/v1/status")
    if body is None:
        return {}
    status = json.loads(body)
    replicas = status["replicas"]
    origins = [origin for replica in replicas for origin in replica["sites"]]
    return {
        "ready": status["ready"],
        "partitions": [replica["partition"] for replica in replicas],
        "leader_count": sum(replica["leader"] for replica in replicas),
        "record_count": sum((replica.get("store") or {}).get("record_count", 0) for replica in replicas),
        "stored_bytes": sum((replica.get("store") or {}).get("disk_bytes", 0) for replica in replicas),
        "unreachable_count": sum(not origin["reachable"] for origin in origins),
        "copy_count": sum(origin["copy_progress"] >= 0 for origin in origins),
        "lag_messages": sum(origin["lag_messages"] for origin in origins),
        "lag_ms": max((origin["lag_millis"] for origin in origins), default=0),
        "problem": next((replica["problem"][:120] for replica in replicas if replica["problem"]), ""),
        **{name: sum(replica["counters"][name] for replica in replicas) for name in REPLICA_COUNTERS},
    }


def select_exchange_targets(plan: Plan, generator: Host) -> list[Host]:
    """Returns one storage host of each site. The generators together cover the hosts evenly."""
    hosts_by_site = [plan.list_hosts(STORAGE, site) for site in plan.list_sites()]
    return [hosts[generator.number % len(hosts)] for hosts in hosts_by_site]


def run_sampler(plan: Plan, host: Host, process: BackgroundProcess, data_directory: Path) -> None:
    """Samples until it is killed."""
    if host.role == STORAGE:
        exchange.start_server(host)
    timer = exchange.ExchangeTimer(select_exchange_targets(plan, host) if host.role == GENERATOR else [])
    with (process.directory / SAMPLES_FILE_NAME).open("a", buffering=1) as output:
        # A power loss may have left a partial line.
        output.write("\n")
        sample_count = 0
        while True:
            sample: Sample = {"time": round(time.time(), 2), **read_machine_counters()}
            sample["core_count"] = os.cpu_count()
            sample["free_bytes"] = shutil.disk_usage(data_directory).free
            if pid := process.find_lineal_pid():
                sample |= read_process_counters(pid, sample_count % SAMPLES_PER_THREAD_SAMPLE == 0)
                sample |= fetch_node_counters(host) if host.role == STORAGE else {}
            if results := timer.remove_results():
                sample["exchange_ms"] = results
            output.write(json.dumps(sample, separators=(",", ":")) + "\n")
            sample_count += 1
            time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
