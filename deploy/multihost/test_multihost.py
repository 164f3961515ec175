"""Tests of the plan, and of the summary on constructed samples. The rehearse step tests the rest."""

import io
import tempfile
import tomllib
import unittest
from contextlib import redirect_stdout
from pathlib import Path

from faults import print_catch_ups
from phases import list_job_phases, print_phases
from plan import GENERATOR, STORAGE, Host, StepError, read_plan
from processes import BackgroundProcess
from results import HostResults, Results
from sampler import Sample

PLAN_PATH = Path(__file__).with_name("five-sites.toml")
PLAN = read_plan(PLAN_PATH)


def create_host_results(host: Host, samples: list[Sample], timeline: list[Sample]) -> HostResults:
    return HostResults(host, {}, samples, [], {"job": timeline})


class PlanTest(unittest.TestCase):
    def test_configuration_has_groups_and_indexed_addresses(self) -> None:
        site = tomllib.loads(PLAN.format_cluster_config(Path("/data")))["sites"][1]

        self.assertEqual([node.get("group", 1) for node in site["queue_nodes"]], [1, 1, 1, 2, 2, 2])
        self.assertEqual(site["storage_nodes"][0]["host"], "host14.example")
        self.assertEqual(site["round_trips"]["eu-west"], "70ms")

    def test_invalid_plan_names_the_cause(self) -> None:
        for valid, invalid, expected in (
            ("record_count", "records", "'record_count' is missing"),
            ("partitions = 48", "partitions = 12", "at least the 24 generators"),
            ("queue_group_size = 3", "queue_group_size = 4", "has 6 queue hosts"),
            ('"generator"', '"client"', "role is 'client'"),
        ):
            with self.subTest(invalid), tempfile.TemporaryDirectory() as directory:
                path = Path(directory, "plan.toml")
                path.write_text(PLAN_PATH.read_text().replace(valid, invalid))
                self.assertRaisesRegex(StepError, expected, read_plan, path)


class ProcessTest(unittest.TestCase):
    def test_reused_process_id_is_not_running(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "node.pid").write_text("1 123456789012")

            self.assertFalse(BackgroundProcess(Path(directory), "node").is_running())


class SummaryTest(unittest.TestCase):
    def test_catch_up_is_timed_from_the_heal(self) -> None:
        hosts = []
        for host in PLAN.list_hosts(STORAGE, "ap-east"):
            caught_up_time = 1400 if host.number < 8 else 1550
            samples = [
                {
                    "time": time,
                    "unreachable_count": int(100 <= time <= 1300),
                    "lag_ms": 1_200_000 * (100 <= time < caught_up_time),
                    "lag_messages": 1000 * (1300 < time < caught_up_time),
                }
                for time in range(0, 2000, 2)
            ]
            hosts.append(create_host_results(host, samples, []))

        with redirect_stdout(io.StringIO()) as output:
            print_catch_ups(Results(PLAN, hosts), 0, 2000)

        self.assertIn("| ap-east | 100 | 1200 | 1200 | 8,000 | 0 | 100; 250; 250 |", output.getvalue())
        self.assertIn("ap-east-storage-8", output.getvalue())

    def test_tail_is_traced_to_the_node_with_stolen_time(self) -> None:
        hosts = [
            create_host_results(
                host, [], [{"time": 0, "phase": "load"}, {"time": 90 if host.number == 2 else 30, "phase": "end"}]
            )
            for host in PLAN.list_hosts(GENERATOR)
        ]
        for partition, host in enumerate(PLAN.list_hosts(STORAGE, "us-west")[:3]):
            samples = [
                {"time": time, "partitions": [partition], "steal_ticks": time, "idle_ticks": time} for time in range(99)
            ]
            hosts.append(create_host_results(host, samples, []))
        results = Results(PLAN, hosts)

        with redirect_stdout(io.StringIO()) as output:
            print_phases(results, list_job_phases(results, "job"), "job")

        self.assertIn("| 30.0 | 30.0 | 90.0 | generator-2: us-west-storage-3 had 50% stolen |", output.getvalue())
