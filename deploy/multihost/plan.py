"""The plan of a run: the host list and the settings that all hosts share."""

import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

STORAGE, QUEUE, GENERATOR = "storage", "queue", "generator"
ROLES = (STORAGE, QUEUE, GENERATOR)
PORTS_PER_HOST = 8
QUEUE_PORT_KEYS = ("bookie_port", "http_port", "zookeeper_port", "quorum_port", "election_port", "repair_port")
STORAGE_PORT_KEYS = ("native_port", "http_port", "resp_port")


class StepError(Exception):
    """A failure that is reported in one line, without a stack trace."""


@dataclass(frozen=True)
class Host:
    """One machine, which runs one node or one generator."""

    index: int
    name: str
    address: str
    role: str
    site: str
    number: int
    """The 1-based position among the hosts of the same role and site."""
    base_port: int

    @property
    def http_port(self) -> int:
        return self.base_port + 1

    @property
    def exchange_port(self) -> int:
        return self.base_port + PORTS_PER_HOST - 1


@dataclass(frozen=True)
class Limits:
    """What one machine can do, and what one record costs. The summary derives time limits from them."""

    disk_mb_per_second: float = 500
    network_mb_per_second: float = 300
    stored_bytes_per_record: float = 1200
    log_bytes_per_write: float = 290


@dataclass(frozen=True)
class Plan:
    hosts: list[Host]
    settings: str
    round_trips: dict[str, dict[str, str]]
    queue_group_size: int
    record_count: int
    sysctls: list[str]
    limits: Limits

    @property
    def partition_count(self) -> int:
        return int(tomllib.loads(self.settings)["partitions"])

    @property
    def replica_count(self) -> int:
        return int(tomllib.loads(self.settings).get("replicas", 2))

    def list_partitions(self, host: Host) -> set[int]:
        """Returns the partitions of a generator's share, and none for another host."""
        share_count, count = len(self.list_hosts(GENERATOR)), self.partition_count
        return {
            partition
            for partition in range(count if host.role == GENERATOR else 0)
            if partition * share_count // count == host.number - 1
        }

    def list_hosts(self, role: str, site: str | None = None) -> list[Host]:
        return [host for host in self.hosts if host.role == role and site in (None, host.site)]

    def list_sites(self) -> list[str]:
        return list(dict.fromkeys(host.site for host in self.list_hosts(STORAGE)))

    def get_host(self, index: int) -> Host:
        if not 0 <= index < len(self.hosts):
            raise StepError(f"--index is {index}; expected 0 to {len(self.hosts) - 1}")
        return self.hosts[index]

    def format_cluster_config(self, data_directory: Path) -> str:
        """Returns the text of lineal.toml. Each node's data is in a subdirectory with its name."""
        lines = ['name = "benchmark"', "insecure = true", self.settings]
        for site in self.list_sites():
            round_trips = ", ".join(f'{other} = "{time}"' for other, time in self.round_trips.get(site, {}).items())
            lines += ["[[sites]]", f'name = "{site}"', f"round_trips = {{ {round_trips} }}"]
            for host in self.list_hosts(STORAGE, site) + self.list_hosts(QUEUE, site):
                lines += self._format_node(host, data_directory)
        return "\n".join(lines) + "\n"

    def _format_node(self, host: Host, data_directory: Path) -> list[str]:
        port_keys = STORAGE_PORT_KEYS if host.role == STORAGE else QUEUE_PORT_KEYS
        lines = [
            f"[[sites.{host.role}_nodes]]",
            f'name = "{host.name}"',
            f'host = "{host.address}"',
            f'data_directory = "{data_directory / host.name}"',
            *(f"{key} = {host.base_port + offset}" for offset, key in enumerate(port_keys)),
        ]
        if host.role == QUEUE and self.queue_group_size and host.number > self.queue_group_size:
            lines.append(f"group = {(host.number - 1) // self.queue_group_size + 1}")
        return lines


def read_plan(path: Path) -> Plan:
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        plan = Plan(
            hosts=_parse_hosts(document.pop("hosts"), document.pop("base_port", 7000)),
            settings=document.pop("settings"),
            round_trips=document.pop("round_trips", {}),
            queue_group_size=document.pop("queue_group_size", 0),
            record_count=document.pop("record_count"),
            sysctls=document.pop("sysctls", []),
            limits=Limits(**document.pop("limits", {})),
        )
        if document:
            raise ValueError(f"unknown keys {sorted(document)}")
        _validate_plan(plan)
        return plan
    except KeyError as error:
        raise StepError(f"{path}: the key {error} is missing") from error
    except (TypeError, ValueError) as error:
        raise StepError(f"{path}: {error}") from error


def _parse_hosts(groups: list[dict[str, Any]], base_port: int) -> list[Host]:
    hosts: list[Host] = []
    for group in groups:
        role = group["role"]
        if role not in ROLES:
            raise ValueError(f"role is {role!r}; expected one of {ROLES}")
        if unknown_keys := group.keys() - {"role", "site", "count", "address"}:
            raise ValueError(f"unknown keys {sorted(unknown_keys)} in hosts")
        site = "" if role == GENERATOR else group["site"]
        for _ in range(group.get("count", 1)):
            number = 1 + sum(host.role == role and host.site == site for host in hosts)
            address = group["address"].replace("{index}", str(len(hosts)))
            port = base_port + PORTS_PER_HOST * sum(host.address == address for host in hosts)
            name = f"{site}-{role}-{number}".removeprefix("-")
            hosts.append(Host(len(hosts), name, address, role, site, number, port))
    return hosts


def _validate_plan(plan: Plan) -> None:
    for role in ROLES:
        if not plan.list_hosts(role):
            raise ValueError(f"hosts has no {role}")
    partition_count = plan.partition_count
    generator_count = len(plan.list_hosts(GENERATOR))
    if partition_count < generator_count:
        raise ValueError(f"partitions is {partition_count}; expected at least the {generator_count} generators")
    for host in plan.list_hosts(QUEUE):
        if host.site not in plan.list_sites():
            raise ValueError(f"site {host.site} has no storage host")
        queue_count = len(plan.list_hosts(QUEUE, host.site))
        if plan.queue_group_size and queue_count % plan.queue_group_size:
            raise ValueError(f"site {host.site} has {queue_count} queue hosts; expected a multiple of queue_group_size")
