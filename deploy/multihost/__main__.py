"""Runs a benchmark on several machines, as steps that each machine runs for itself. See docs/benchmark.md."""

import argparse
import shutil
import subprocess
import sys
from pathlib import Path

from plan import StepError, read_plan
from rehearsal import run_rehearsal
from sampler import run_sampler
from steps import PLAN_FILE_NAME, HostSteps, StillRunningError
from summary import print_summary

ROOT = Path(__file__).resolve().parents[2]
PACKAGE_DIRECTORY = ROOT / ".build" / "package"
EXIT_STILL_RUNNING = 3
DEFAULT_INTERVAL_SECONDS = 20
REHEARSAL_OPTIONS = ["--rate", "10000", "--warmup", "10", "--duration", "40"]


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="multihost", description=__doc__, allow_abbrev=False)
    parser.add_argument("--output", type=Path, help="this host's output directory, for each step of a host")
    steps = parser.add_subparsers(dest="step", required=True)

    def add_step(name: str, description: str, default_timeout: float | None = None) -> argparse.ArgumentParser:
        step = steps.add_parser(name, help=description, description=description, allow_abbrev=False)
        if default_timeout is not None:
            step.add_argument("--timeout", type=float, default=default_timeout, help="seconds to wait; 0 does not")
        return step

    add_step("package", f"Builds the checkout into {PACKAGE_DIRECTORY.relative_to(ROOT)}, which each host needs")
    step = add_step("hosts", "Checks a plan, and lists its hosts")
    step.add_argument("--plan", type=Path, required=True)
    step = add_step("configure", "Writes this host's configuration")
    step.add_argument("--plan", type=Path, required=True)
    step.add_argument("--index", type=int, required=True, help="this host's position in the plan, from 0")
    step.add_argument("--role", help="fails unless the plan gives this host that role")
    step.add_argument("--site", help="fails unless the plan puts this host's node at that site")
    step.add_argument("--data", type=Path, required=True, help="where a node keeps its data")
    step.add_argument("--work", type=Path, required=True, help="where logs, samples and a generator's state go")
    step.add_argument("--lineal", type=Path, help="the bin/lineal of a distribution; default: the package's")
    add_step("start", "Starts the node and the sampler. Other options go to 'lineal server'", 180)
    step = add_step("restart", "Stops the node if it runs, and starts it", 180)
    step.add_argument("--kill", action="store_true", help="stops it with SIGKILL")
    add_step("sample", "Starts only the sampler").add_argument("--foreground", action="store_true")
    add_step("load", "Loads the records. Other options go to 'lineal bench'", 540).add_argument(
        "--name", default="load"
    )
    add_step("run", "Sends traffic, and audits. Other options go to 'lineal bench'", 540).add_argument("name")
    add_step("audit", "Runs 'lineal verify' at full speed", 540).add_argument("--name", default="verify")
    add_step("wait", "Waits for the last load, run or audit", 540)
    add_step("status", "Prints one line, and fails if the node or the job has failed")
    add_step("save", "Copies the samples and the ends of the logs to the output directory")
    step = add_step("stop", "Stops everything, and saves")
    step.add_argument("--kill", action="store_true", help="stops it with SIGKILL")
    step.add_argument("--delete-data", action="store_true", help="also deletes the node's data")
    step = add_step("summarize", "Prints the report of the collected output directories")
    step.add_argument("directory", type=Path, help="has each host's output directory as a subdirectory")
    step.add_argument("--job", help="only this load or run")
    step.add_argument(
        "--interval", type=int, default=DEFAULT_INTERVAL_SECONDS, help="seconds for each row of a run's timeline"
    )
    step.add_argument("--lineal", type=Path, help="the bin/lineal that merges the results")
    step = add_step("rehearse", "Runs all steps with local processes. Other options go to 'lineal bench'")
    step.add_argument("directory", type=Path, help="a new directory for the data and the output")
    step.add_argument("--plan", type=Path, default=Path(__file__).with_name("rehearsal.toml"))
    step.add_argument("--lineal", type=Path, help="the bin/lineal of a distribution; default: the package's")
    return parser


def create_package() -> None:
    subprocess.run([ROOT / "bin" / "lineal", "--version"], check=True)
    shutil.rmtree(PACKAGE_DIRECTORY, ignore_errors=True)
    shutil.copytree(ROOT / "bin", PACKAGE_DIRECTORY / "bin")
    shutil.copytree(ROOT / ".build" / "current" / "lib", PACKAGE_DIRECTORY / "lib")


def find_lineal(arguments: argparse.Namespace) -> Path:
    default = (PACKAGE_DIRECTORY if (ROOT / "pom.xml").exists() else ROOT) / "bin" / "lineal"
    path = Path(arguments.lineal or default).resolve()
    if not path.exists():
        raise StepError(f"{path} does not exist; run the package step, and copy its result to each host")
    return path


def configure_host(arguments: argparse.Namespace) -> str:
    plan = read_plan(arguments.plan)
    host = plan.get_host(arguments.index)
    if arguments.role not in (None, host.role) or (host.site and arguments.site not in (None, host.site)):
        raise StepError(f"host {host.index} is {arguments.role} at {arguments.site}, but the plan has {host.name}")
    directories = (path.resolve() for path in (arguments.output, arguments.work, arguments.data))
    output_directory, work_directory, data_directory = directories
    steps = HostSteps(plan, host, output_directory, work_directory, data_directory, find_lineal(arguments))
    return f"{host.name}: {steps.configure(arguments.plan)}"


def run_host_step(steps: HostSteps, arguments: argparse.Namespace, options: list[str]) -> str:
    match arguments.step:
        case "start":
            return steps.start_node(arguments.timeout, options)
        case "restart":
            return steps.restart_node(arguments.kill, arguments.timeout, options)
        case "sample":
            if arguments.foreground:
                run_sampler(steps.plan, steps.host, steps.process, steps.data_directory)
            return steps.start_sampler()
        case "load":
            return steps.start_share(arguments.name, arguments.timeout, ["--load-only", *options])
        case "run":
            return steps.start_share(arguments.name, arguments.timeout, options)
        case "audit":
            return steps.start_verification(arguments.name, arguments.timeout)
        case "wait":
            return steps.wait_for_job(arguments.timeout)
        case "status":
            return steps.get_status()
        case "save":
            return steps.save_results()
        case _:
            return steps.stop_all(arguments.kill, arguments.delete_data)


def run_step(arguments: argparse.Namespace, options: list[str]) -> None:
    if options and arguments.step not in ("start", "restart", "load", "run", "rehearse"):
        raise StepError(f"unknown options {options}")
    if arguments.step == "package":
        create_package()
    elif arguments.step == "hosts":
        for host in read_plan(arguments.plan).hosts:
            print(host.index, host.name, f"{host.address}:{host.base_port}")
    elif arguments.step == "summarize":
        print_summary(arguments.directory, arguments.job, arguments.interval, find_lineal(arguments))
    elif arguments.step == "rehearse":
        lineal = find_lineal(arguments)
        run_rehearsal(arguments.plan, arguments.directory, lineal, options or REHEARSAL_OPTIONS)
        print_summary(arguments.directory / "output", None, DEFAULT_INTERVAL_SECONDS, lineal)
    elif arguments.output is None:
        raise StepError("--output must precede the step")
    elif arguments.step == "configure":
        print(configure_host(arguments))
    else:
        output_directory = arguments.output.resolve()
        if not (output_directory / PLAN_FILE_NAME).exists():
            raise StepError(f"{output_directory} has no {PLAN_FILE_NAME}; run the configure step first")
        steps = HostSteps.read(output_directory, read_plan(output_directory / PLAN_FILE_NAME))
        print(f"{steps.host.name}: {run_host_step(steps, arguments, options)}")


def main() -> int:
    try:
        run_step(*create_parser().parse_known_args())
    except (StepError, OSError, subprocess.CalledProcessError) as error:
        print(f"multihost: {error}", file=sys.stderr)
        return EXIT_STILL_RUNNING if isinstance(error, StillRunningError) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
