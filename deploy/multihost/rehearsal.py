"""Runs every step with local processes in place of the hosts."""

import subprocess
import sys
import time
from pathlib import Path

from plan import GENERATOR, STORAGE, Host, StepError, read_plan

SECONDS_BEFORE_FAULT = 25


def run_rehearsal(plan_path: Path, directory: Path, lineal: Path, options: list[str]) -> None:
    """Loads, runs with one crash of a storage node, verifies and stops. `options` go to the run step."""
    plan = read_plan(plan_path)
    if any(host.address != "127.0.0.1" for host in plan.hosts) or plan.sysctls:
        raise StepError(f"{plan_path} has sysctls or an address other than 127.0.0.1; a rehearsal is local")
    directory.mkdir(parents=True)

    def start_step(host: Host, *arguments: str | Path) -> subprocess.Popen[bytes]:
        output_directory = directory / "output" / host.name
        return subprocess.Popen([sys.executable, Path(__file__).parent, "--output", output_directory, *arguments])

    def run_step(hosts: list[Host], *arguments: str | Path) -> None:
        processes = [start_step(host, *arguments) for host in hosts]
        if any([process.wait() for process in processes]):
            raise StepError(f"the step {arguments[0]} failed")

    for host in plan.hosts:
        paths = ("--data", directory / "data", "--work", directory / "work" / host.name, "--lineal", lineal)
        run_step([host], "configure", "--plan", plan_path, "--index", str(host.index), *paths)
    try:
        run_step(plan.hosts, "start")
        run_step(plan.hosts, "load")
        run_step(plan.hosts, "run", "rehearsal", "--timeout", "0", *options)
        time.sleep(SECONDS_BEFORE_FAULT)
        run_step(plan.list_hosts(STORAGE)[-1:], "restart", "--kill")
        run_step(plan.list_hosts(GENERATOR), "wait")
        run_step(plan.hosts, "audit")
        run_step(plan.hosts, "status")
    finally:
        run_step(plan.hosts, "stop", "--delete-data")
