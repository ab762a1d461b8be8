"""Causes the failure behind each alert, with a real Prometheus whose durations are shortened."""
# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs

import json
import os
import re
import signal
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import quote
from urllib.request import urlopen

import pytest
from local_cluster import find_free_port, run_kiln, start_cluster, start_process, wait_until

REPOSITORY = Path(__file__).parents[2]
RULES = (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()
# A minute in the rules lasts this long.
MINUTE_MS = 2000


class MonitoredCluster:
    def __init__(self, stack, directory, settings):
        self.stack, self.directory = stack, directory
        self.cluster = stack.enter_context(start_cluster(directory, *settings))
        self.address = f"127.0.0.1:{find_free_port()}"
        units = {"m": MINUTE_MS, "s": MINUTE_MS // 60}
        rules = re.sub(
            r"\b(\d+)([ms])\b", lambda match: f"{int(match[1]) * units[match[2]]}ms", RULES
        )
        (directory / "alerts.yml").write_text(rules)
        names = self.cluster.list_nodes(("gateway", "controller", "log"))
        targets = [f"127.0.0.1:{self.cluster.ports[name] + 1}" for name in names]
        config = {
            "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "kiln", "static_configs": [{"targets": targets}]}],
        }
        (directory / "prometheus.yml").write_text(json.dumps(config))
        command = [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            f"--web.listen-address={self.address}",
        ]
        stack.enter_context(start_process(command, directory / "prometheus.log"))
        wait_until(lambda: len(self.query_series("kiln_ready == 1")) == len(targets))

    def query_series(self, query):
        with suppress(OSError):
            response = urlopen(f"http://{self.address}/api/v1/query?query={quote(query)}")
            return json.load(response)["data"]["result"]
        return []

    def list_fired_alerts(self):
        series = self.query_series('max_over_time(ALERTS{alertstate="firing"}[1h])')
        return {entry["metric"]["alertname"] for entry in series}

    def wait_for_alerts(self, *names):
        with suppress(AssertionError):
            wait_until(lambda: self.list_fired_alerts() >= set(names), timeout_seconds=240)
        assert self.list_fired_alerts() >= set(names)

    def start_calls(self, call_count):
        command = [
            os.environ["KILN_BIN"],
            "bench",
            "--cluster=.kiln/cluster.toml",
            f"--calls={call_count}",
            "--transport=sip",
        ]
        return self.stack.enter_context(start_process(command, self.directory / "bench.log"))

    def freeze_nodes(self, pattern):
        for path in self.directory.glob(f".kiln/data/run/{pattern}.pid"):
            self.cluster.send_signal(path.stem, signal.SIGSTOP)

    def edit_file(self, old, new):
        path = self.directory / ".kiln/cluster.toml"
        path.write_text(path.read_text().replace(old, new))


@pytest.fixture
def start(tmp_path):
    with ExitStack() as stack:
        yield lambda *settings: MonitoredCluster(stack, tmp_path, settings)


def test_every_alert_has_a_test():
    assert set(re.findall(r"alert: (\w+)", RULES)) == set(
        re.findall(r'"(Kiln\w+)"', Path(__file__).read_text())
    )


def test_rolling_restart_under_load_fires_nothing(start):
    monitored = start("calls=100")
    monitored.start_calls(10)
    wait_until(lambda: monitored.query_series("sum(kiln_calls_active) > 3"))
    run_kiln(monitored.directory, "cluster", "restart")
    assert monitored.query_series("sum(increase(kiln_calls_admitted_total[1h])) > 3")
    # A restart takes as long as the shortened minute, and ten calls have no meaningful p90.
    assert monitored.list_fired_alerts() <= {"KilnNodeDown", "KilnReplyLatencyHigh"}
    assert not monitored.query_series("count_over_time((up == 0)[1h:1s]) >= 60")


def test_frozen_nodes_and_a_different_file(start):
    monitored = start()
    monitored.freeze_nodes("gateway-z0*")
    monitored.freeze_nodes("asr-*")
    monitored.edit_file("calls = 10", "calls = 11")
    monitored.cluster.send_signal("log-z0m0-0", signal.SIGHUP)
    monitored.wait_for_alerts(
        "KilnNodeDown", "KilnNodeNotReady", "KilnNodeAvoided", "KilnClusterFilesDiffer"
    )


def test_overload(start):
    monitored = start()
    monitored.start_calls(100)
    monitored.wait_for_alerts("KilnCapacityLow", "KilnCallsRefused")


def test_slow_models(start, tmp_path):
    profile = (REPOSITORY / "profiles/reference.toml").read_text()
    profile = profile.replace("first_token_ms = [100, 500]", "first_token_ms = [5000, 6000]")
    (tmp_path / "slow.toml").write_text(
        profile.replace("slots_per_worker = 3", "slots_per_worker = 1")
    )
    monitored = start(f"profile={tmp_path}/slow.toml", "calls=200")
    monitored.start_calls(200)
    monitored.wait_for_alerts("KilnReplyLatencyHigh", "KilnWorkerPoolSaturated")


def test_calls_that_only_gateways_see_fail(start):
    monitored = start()
    monitored.start_calls(10)
    wait_until(lambda: monitored.query_series("sum(kiln_calls_active) > 1"))
    monitored.freeze_nodes("controller-*")
    monitored.wait_for_alerts("KilnCallsFailing")


@pytest.mark.parametrize("failure", ["frozen", "wrong_token"])
def test_claims_system_failure(start, failure):
    monitored = start("claims.token=first-token")
    if failure == "frozen":
        monitored.freeze_nodes("claims-server-*")
    else:
        monitored.edit_file("first-token", "second-token")
        monitored.cluster.send_signal("claims-server-z0m0-0", signal.SIGKILL)
    monitored.start_calls(10)
    monitored.wait_for_alerts("KilnProblemReported")
    assert monitored.query_series(
        'max_over_time(kiln_problem{kind="dependency_failing",subject="tool"}[1h])'
    )


def test_archive_outage(start):
    monitored = start("log.store.segment_bytes=262144", "log.store.quota_bytes=4194304")
    (monitored.directory / ".kiln/data/archive").rename(monitored.directory / "moved")
    monitored.start_calls(10)
    monitored.wait_for_alerts("KilnArchiveFailing", "KilnLogDiskFilling")


def test_call_lost_in_a_payout_hold(start):
    monitored = start()
    output_path = monitored.directory / "call.log"
    with start_process([os.environ["KILN_BIN"], "call", "kiara"], output_path) as caller:

        def is_held():
            calls = json.loads(run_kiln(monitored.directory, "calls", "list", "--json"))["calls"]
            return calls and '"holding"' in run_kiln(
                monitored.directory, "calls", "show", calls[0]["id"], "--json"
            )

        wait_until(is_held, timeout_seconds=120)
        caller.kill()
    monitored.wait_for_alerts("KilnActionsParked")
