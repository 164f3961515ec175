"""The steps that each host runs for itself. A step that does not apply to the host's role does nothing."""

import gzip
import json
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from plan import GENERATOR, QUEUE, Host, Plan, StepError
from processes import JOB_PID_FILE_NAME, BackgroundProcess, wait_until
from sampler import fetch_http, fetch_node_counters

PLAN_FILE_NAME = "plan.toml"
HOST_FILE_NAME = "host.json"
STARTS_FILE_NAME = "starts.jsonl"
TIMELINE_SUFFIX = ".timeline.jsonl"
RESULT_SUFFIX = ".result.json"
STOP_GRACE_SECONDS = 20
LOG_TAIL_BYTES = 32 << 10
EARLY_FAILURE_SECONDS = 5


class StillRunningError(StepError):
    """The step's work continues in the background."""


@dataclass(frozen=True)
class HostSteps:
    """`output_directory` has the host's results, and `work_directory` its configuration, logs and state."""

    plan: Plan
    host: Host
    output_directory: Path
    work_directory: Path
    data_directory: Path
    lineal: Path

    @staticmethod
    def read(output_directory: Path, plan: Plan) -> "HostSteps":
        saved = json.loads((output_directory / HOST_FILE_NAME).read_text())
        paths = (Path(saved[key]) for key in ("work_directory", "data_directory", "lineal"))
        return HostSteps(plan, plan.get_host(saved["index"]), output_directory, *paths)

    @property
    def process(self) -> BackgroundProcess:
        """The host's node or generator."""
        return BackgroundProcess(self.work_directory, "lineal")

    @property
    def _sampler(self) -> BackgroundProcess:
        return BackgroundProcess(self.work_directory, "sampler")

    @property
    def _config_path(self) -> Path:
        return self.work_directory / "lineal.toml"

    def configure(self, plan_path: Path) -> str:
        """Writes the configuration, and checks that Lineal runs here."""
        if self.lineal.parent.with_name("pom.xml").exists():
            raise StepError(f"{self.lineal} is in a checkout, which every host would build; use the package step")
        for directory in (self.output_directory, self.work_directory, self.data_directory):
            directory.mkdir(parents=True, exist_ok=True)
        (self.output_directory / PLAN_FILE_NAME).write_bytes(plan_path.read_bytes())
        paths = {key: str(getattr(self, key)) for key in ("work_directory", "data_directory", "lineal")}
        (self.output_directory / HOST_FILE_NAME).write_text(json.dumps({"index": self.host.index, **paths}))
        self._config_path.write_text(self.plan.format_cluster_config(self.data_directory))
        for setting in self.plan.sysctls:
            name, _, value = setting.partition("=")
            Path("/proc/sys", *name.split(".")).write_text(value)
        version = subprocess.run([self.lineal, "--version"], capture_output=True, text=True, check=False)
        if version.returncode:
            raise StepError(f"{self.lineal} --version failed: {version.stderr.strip()}")
        return f"{shutil.disk_usage(self.data_directory).free / 1e9:.0f} GB free"

    def start_sampler(self) -> str:
        if not self._sampler.is_running():
            script = Path(__file__).parent
            self._sampler.start([sys.executable, script, "--output", self.output_directory, "sample", "--foreground"])
            if wait_until(lambda: not self._sampler.is_running(), 1):
                raise StepError(f"the sampler exited:\n{self._sampler.read_log_tail()}")
        return "sampling"

    def start_node(self, timeout_seconds: float, options: list[str]) -> str:
        """Starts what is not running, and waits until the node is ready, unless `timeout_seconds` is 0."""
        start_time = time.time()
        is_starting = self.host.role != GENERATOR and not self.process.is_running()
        if is_starting:
            self.process.start(
                [self.lineal, "server", "--config", self._config_path, "--node", self.host.name, *options]
            )
            with (self.work_directory / STARTS_FILE_NAME).open("a") as starts:
                print(json.dumps({"time": start_time}), file=starts)
        self.start_sampler()
        if self.host.role == GENERATOR or timeout_seconds == 0:
            return "started"
        is_ready = wait_until(lambda: not self.process.is_running() or self._is_ready(), timeout_seconds)
        self._require_running_node()
        if not is_ready:
            raise StillRunningError(f"not ready after {timeout_seconds:.0f} s:\n{self.process.read_log_tail(3)}")
        return f"ready after {time.time() - start_time:.0f} s"

    def restart_node(self, is_crash: bool, timeout_seconds: float, options: list[str]) -> str:
        if self.host.role != GENERATOR:
            self.process.stop(0 if is_crash else STOP_GRACE_SECONDS)
        return self.start_node(timeout_seconds, options)

    def start_share(self, name: str, timeout_seconds: float, options: list[str]) -> str:
        """Starts this generator's share of the job `name`, and waits for it."""
        if self.host.role != GENERATOR:
            return self.get_status()
        self._start_job(
            name,
            [
                *("bench", "--config", self._config_path, "--records", str(self.plan.record_count)),
                *("--share", f"{self.host.number}/{len(self.plan.list_hosts(GENERATOR))}", "--run", name),
                *("--result", self.output_directory / f"{name}{RESULT_SUFFIX}"),
                *("--timeline", self.work_directory / f"{name}{TIMELINE_SUFFIX}"),
                *("--state-directory", self.work_directory / "state"),
                *options,
            ],
        )
        return self.wait_for_job(timeout_seconds)

    def start_verification(self, name: str, timeout_seconds: float) -> str:
        """Compares all replicas from the first generator, as fast as they can read."""
        if self.host != self.plan.list_hosts(GENERATOR)[0]:
            return "skipped"
        self._start_job(name, ["verify", "--config", self._config_path, "--rate", "2000000000"])
        return self.wait_for_job(timeout_seconds)

    def wait_for_job(self, timeout_seconds: float) -> str:
        """Fails if the last job has failed. A `timeout_seconds` of 0 accepts that it continues."""
        if self.host.role != GENERATOR:
            return self.get_status()
        has_ended = wait_until(lambda: not self.process.is_running(), timeout_seconds or EARLY_FAILURE_SECONDS)
        if not self.process.log_path.exists():
            return "no job was started"
        self.save_results()
        if not has_ended:
            if timeout_seconds == 0:
                return self.process.read_log_tail(1)
            raise StillRunningError(f"still running; repeat the wait step: {self.process.read_log_tail(1)}")
        exit_path = self.work_directory / "exit-code"
        exit_code = exit_path.read_text().strip() if exit_path.exists() else "unknown, because it was killed"
        if exit_code != "0":
            raise StepError(f"the job's exit code is {exit_code}:\n{self.process.read_log_tail()}")
        return self.process.read_log_tail(1)

    def get_status(self) -> str:
        if self.host.role == GENERATOR:
            return self.wait_for_job(0)
        self._require_running_node()
        text = f"{shutil.disk_usage(self.data_directory).free / 1e9:.1f} GB free"
        if self.host.role == QUEUE:
            return f"{'ready' if self._is_ready() else 'NOT READY'}, {text}"
        node = fetch_node_counters(self.host)
        if not node:
            raise StepError("the node does not answer")
        return (
            f"{'ready' if node['ready'] else 'NOT READY'}, {text}, leads {node['leader_count']},"
            f" lag {node['lag_ms'] / 1000:.1f} s {node['problem']}"
        ).strip()

    def stop_all(self, is_crash: bool, deletes_data: bool) -> str:
        self.process.stop(0 if is_crash or deletes_data else STOP_GRACE_SECONDS)
        self._sampler.stop(0)
        self.save_results()
        if deletes_data:
            for directory in (self.data_directory / self.host.name, self.work_directory / "state"):
                if directory.exists():
                    shutil.rmtree(directory)
        return "stopped"

    def save_results(self) -> str:
        """Copies the samples, the timelines and the end of the log to the output directory, which stays small."""
        if self.process.log_path.exists():
            log = self.process.log_path.read_bytes()
            warnings = b"".join(re.findall(rb".* (?:WARN|ERROR) .*\n", log))
            (self.output_directory / "lineal.log").write_bytes(log[-LOG_TAIL_BYTES:])
            (self.output_directory / "warnings.log").write_bytes(warnings[-LOG_TAIL_BYTES:])
        for path in self.work_directory.glob("*.jsonl"):
            (self.output_directory / f"{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()))
        return "saved"

    def _start_job(self, name: str, arguments: list[str | Path]) -> None:
        if not re.fullmatch(r"[\w-]+", name):
            raise StepError(f"the name is {name!r}; expected letters, digits, '_' and '-'")
        if self.process.is_running():
            raise StepError("the previous job is still running; use the wait step or the stop step")
        if (self.work_directory / f"{name}{TIMELINE_SUFFIX}").exists():
            raise StepError(f"the name {name} was used before; choose another")
        self.start_sampler()
        exit_path = self.work_directory / "exit-code"
        exit_path.unlink(missing_ok=True)
        script = 'pid_path=$1; shift; "$@" & echo $! >"$pid_path"; wait $!; echo $? >"$0"'
        pid_path = self.work_directory / JOB_PID_FILE_NAME
        self.process.start(["sh", "-c", script, exit_path, pid_path, self.lineal, *arguments])

    def _is_ready(self) -> bool:
        return fetch_http(self.host, "/health/ready") is not None

    def _require_running_node(self) -> None:
        if not self.process.is_running():
            log_tail = self.process.read_log_tail() if self.process.log_path.exists() else "it was never started"
            raise StepError(f"the node is not running:\n{log_tail}")
