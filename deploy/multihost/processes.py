"""Background processes that outlive the step that starts them."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

JOB_PID_FILE_NAME = "job.pid"
POLL_INTERVAL_SECONDS = 0.2
STAT_STATE_INDEX, STAT_START_TIME_INDEX = 0, 19


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


def read_stat_fields(path: Path) -> list[str]:
    """Returns the fields of a /proc stat file after the command name, or none if the process has ended."""
    try:
        return path.read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []


@dataclass(frozen=True)
class BackgroundProcess:
    """The process `name`, whose log and process ID are files in `directory`."""

    directory: Path
    name: str

    @property
    def log_path(self) -> Path:
        return self.directory / f"{self.name}.log"

    @property
    def _pid_path(self) -> Path:
        return self.directory / f"{self.name}.pid"

    def start(self, command: Sequence[str | Path]) -> None:
        with self.log_path.open("ab") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        # The start time tells this process from a later one with the same ID.
        start_time = read_stat_fields(Path(f"/proc/{process.pid}/stat"))[STAT_START_TIME_INDEX]
        self._pid_path.write_text(f"{process.pid} {start_time}")

    def find_pid(self) -> int | None:
        """Returns the process ID if the process is running."""
        words = self._pid_path.read_text().split() if self._pid_path.exists() else []
        fields = read_stat_fields(Path(f"/proc/{words[0]}/stat")) if words else []
        is_running = fields and fields[STAT_STATE_INDEX] != "Z" and fields[STAT_START_TIME_INDEX] == words[1]
        return int(words[0]) if is_running else None

    def find_lineal_pid(self) -> int | None:
        """Like find_pid, but skips the shell that records a job's exit code."""
        pid = self.find_pid()
        try:
            is_shell = pid and Path(f"/proc/{pid}/comm").read_text() == "sh\n"
            return int((self.directory / JOB_PID_FILE_NAME).read_text()) if is_shell else pid
        except (OSError, ValueError):
            return None

    def is_running(self) -> bool:
        return self.find_pid() is not None

    def stop(self, grace_seconds: float) -> None:
        """Sends SIGKILL after `grace_seconds`, and SIGTERM before unless that is 0."""
        steps = [(signal.SIGTERM, grace_seconds)] if grace_seconds else []
        for signal_number, timeout_seconds in [*steps, (signal.SIGKILL, 30)]:
            if pid := self.find_pid():
                os.killpg(pid, signal_number)
                wait_until(lambda: not self.is_running(), timeout_seconds)

    def read_log_tail(self, line_count: int = 6) -> str:
        lines = self.log_path.read_text(errors="replace").splitlines()
        return "\n".join(line[:240] for line in lines[-line_count:])
