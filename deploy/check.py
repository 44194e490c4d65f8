"""Checks the Helm chart, the alert rules and the dashboard against their real counterparts.

Usage: check.py PROOFGATE_BINARY, with etcd, helm, kube-apiserver, kubectl, openssl, prometheus and
promtool on PATH. It installs four sites into a Kubernetes API server. There is no kubelet, so it
runs the commands of their pods as local processes, on loopback addresses. Prometheus scrapes those.
"""

import json
import os
import re
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

DEPLOY_DIRECTORY = Path(__file__).resolve().parent
SITES = range(1, 5)
BANKS = [f"bank-{number}" for number in range(1, 11)]
TIMEOUT_S = 120
SETTINGS = """duration = "8s"
min_participants = 10
[training.metrics]
auc = [0, 1]
"""
cleanup = ExitStack()


def run_command(command: str, directory: str | Path = ".") -> str:
    result = subprocess.run(command, shell=True, cwd=directory, text=True, capture_output=True)
    assert result.returncode == 0, f"{command} failed:\n{result.stdout}{result.stderr}"
    assert "PodSecurity" not in result.stderr, result.stderr
    return result.stdout


def start_process(arguments: list[str], directory: Path = Path()) -> subprocess.Popen[bytes]:
    with (directory / f"{arguments[0]}.log").open("w") as log:
        process = subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def reserve_port() -> int:
    """Returns a port that the kernel gives to no other socket while it is in TIME_WAIT."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()):
            server.accept()[0].close()
        return int(server.getsockname()[1])


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(OSError, AssertionError):
            if condition():
                return
        time.sleep(0.2)
    assert condition(), f"timed out waiting for {description}"


def start_api_server() -> None:
    etcd, peer = (f"http://127.0.0.1:{reserve_port()}" for _ in range(2))
    urls = f"--listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls={peer}"
    start_process(f"etcd {urls}".split())
    port, token = reserve_port(), os.urandom(16).hex()
    Path("tokens.csv").write_text(f"{token},admin,1,system:masters\n")
    run_command("openssl genrsa -out accounts.key 2048")
    start_process(
        f"""kube-apiserver --etcd-servers={etcd} --bind-address=127.0.0.1 --secure-port={port}
        --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --cert-dir=api
        --token-auth-file=tokens.csv --service-cluster-ip-range=10.0.0.0/24
        --service-account-issuer=test --service-account-key-file=accounts.key
        --service-account-signing-key-file=accounts.key""".split()
    )
    os.environ["KUBECONFIG"] = str(Path("kubeconfig").resolve())
    run_command(f"""kubectl config set-credentials admin --token={token} &&
        kubectl config set-cluster test --server=https://127.0.0.1:{port} &&
        kubectl config set clusters.test.certificate-authority $PWD/api/apiserver.crt &&
        kubectl config set-context test --cluster=test --user=admin &&
        kubectl config use-context test""")
    label = "kubectl label namespace default pod-security.kubernetes.io/warn=restricted"
    wait_until("the API server", lambda: run_command(label))


def install_sites() -> None:
    for site in SITES:
        nodes: dict[str, Any] = {f"coordinator-{site}": {"address": f"127.0.0.1:{reserve_port()}"}}
        if site == 1:
            nodes["ingest-1"] = {"address": f"127.0.0.1:{reserve_port()}", "dataSize": "1Ti"}
            nodes["ingest-1"]["resources"] = {"requests": {"memory": "16Gi"}}
            nodes["verifier-1"] = {"config": {"verifier_threads": 1}}
        Path("values.json").write_text(json.dumps({"image": "proofgate", "nodes": nodes}))
        run_command(f"helm install site-{site} '{DEPLOY_DIRECTORY}/helm' --values values.json")


class Pod:
    """The pod of a stored StatefulSet, with directories in place of its volumes."""

    def __init__(self, stateful_set: Any) -> None:
        self.principal = stateful_set["metadata"]["labels"]["proofgate/principal"]
        self.specification = stateful_set["spec"]["template"]["spec"]
        resources = self.specification["containers"][0]["resources"]
        assert resources["limits"]["memory"] == resources["requests"]["memory"], resources
        self.directory, self.monitor_port = Path(self.principal).resolve(), reserve_port()
        name = stateful_set["metadata"]["name"]
        files = json.loads(run_command(f"kubectl get configmap {name} -o json"))["data"]
        port = self.specification["initContainers"][0]["command"][-1].partition(":")[2]
        config = files["node.toml"].replace("0.0.0.0:7400", f"127.0.0.1:{port}")
        config = config.replace("0.0.0.0:7480", f"127.0.0.1:{self.monitor_port}")
        files["node.toml"] = config.replace("/var/lib/proofgate", f"{self.directory}/volume")
        (self.directory / "config").mkdir(parents=True)
        for file_name, text in files.items():
            (self.directory / "config" / file_name).write_text(text)

    def start_preparation(self) -> subprocess.Popen[bytes]:
        command = self.specification["initContainers"][0]["command"]
        command = [re.sub("^/config", "config", argument) for argument in command]
        command = [re.sub("^/certificates", "../config-map", argument) for argument in command]
        return start_process(command, self.directory)

    def start_node(self) -> None:
        arguments = self.specification["containers"][0]["args"]
        self.process = start_process(["proofgate", *arguments], self.directory)


def found_cluster(pods: list[Pod]) -> None:
    """Follows docs/kubernetes.md."""
    preparations = [pod.start_preparation() for pod in pods]
    clients = ["operator-1", *BANKS]
    for principal in clients:
        run_command(f"mkdir {principal} && cd {principal} && proofgate setup request {principal}")
    logs = [pod.directory / "sh.log" for pod in pods]
    wait_until("the requests", lambda: all("waiting for" in log.read_text() for log in logs))
    for principal in [*clients, *(pod.principal for pod in pods)]:
        directory = f"requests/{principal.partition('-')[0]}"
        run_command(f"mkdir -p {directory} && cp {principal}/{principal}.* {directory}")
    run_command("proofgate setup issue requests --participant-floor 10")
    run_command("mkdir new && cp certificates/*.* certificates/*/*.crt new && mv new config-map")
    for principal in clients:
        run_command(f"proofgate setup install {principal} ../certificates", principal)
    for pod, preparation in zip(pods, preparations, strict=True):
        # The second run is that of a restarted pod.
        exit_codes = [preparation.wait(TIMEOUT_S), pod.start_preparation().wait(TIMEOUT_S)]
        assert exit_codes == [0, 0], (pod.directory / "sh.log").read_text()
        pod.start_node()


def write_model(path: str, value: float) -> None:
    header = json.dumps({"weights": {"dtype": "F32", "shape": [64], "data_offsets": [0, 256]}})
    content = struct.pack("<Q", len(header)) + header.encode() + struct.pack("<f", value) * 64
    Path(path).write_bytes(content)


def publish_round() -> None:
    write_model("initial.safetensors", 0.0)
    write_model("trained.safetensors", 0.01)
    Path("settings.toml").write_text(SETTINGS)
    for command in [
        "register --site 1 ../certificates/ingest ../certificates/verifier",
        "start ../initial.safetensors --banks ../certificates/bank --settings ../settings.toml",
    ]:
        run_command(f"proofgate operator {command}", "operator-1")
    submit = """proofgate model get --output model.safetensors &&
        proofgate submit ../trained.safetensors --base model.safetensors --metric auc=0.7 --wait"""
    with ThreadPoolExecutor(len(BANKS)) as executor:
        list(executor.map(lambda bank: run_command(submit, bank), BANKS))


def start_prometheus(pods: list[Pod]) -> Callable[[str], Any]:
    """Returns a function that evaluates a query."""
    targets = [f"localhost:{pod.monitor_port}" for pod in pods]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(DEPLOY_DIRECTORY / "monitoring/alerts.yaml")],
        "scrape_configs": [{"job_name": "proofgate", "static_configs": [{"targets": targets}]}],
    }
    Path("prometheus.yaml").write_text(json.dumps(config))
    address = f"127.0.0.1:{reserve_port()}"
    options = f"--config.file=prometheus.yaml --web.listen-address={address}"
    start_process(f"prometheus {options} --storage.tsdb.path=series".split())

    def evaluate_query(query: str) -> Any:
        url = f"http://{address}/api/v1/query?{urlencode({'query': query})}"
        return json.load(build_opener(ProxyHandler({})).open(url))["data"]["result"]

    return evaluate_query


def check_monitoring(pods: list[Pod]) -> None:
    evaluate_query = start_prometheus(pods)

    def wait_for_samples(query: str) -> None:
        wait_until(query, lambda: any(it["value"][1] != "NaN" for it in evaluate_query(query)))

    wait_for_samples(f"count(proofgate_build_info) == {len(pods)}")
    publish_round()
    dashboard = json.loads((DEPLOY_DIRECTORY / "monitoring/dashboard.json").read_text())
    for target in (target for panel in dashboard["panels"] for target in panel["targets"]):
        query = target["expr"].replace("$job", "proofgate")
        wait_for_samples(query.replace("$__rate_interval", "5m"))
    wait_for_samples('absent(ALERTS{alertname=~"ProofgateNode.*|Proofgate.*Alarm"})')
    verifier = next(pod for pod in pods if pod.principal == "verifier-1")
    verifier.process.kill()
    wait_for_samples('ALERTS{alertname="ProofgateNodeDown", node="verifier-1"}')
    wait_for_samples('ALERTS{alertname="ProofgateNodeUnreachable"}')
    rules = (DEPLOY_DIRECTORY / "monitoring/alerts.yaml").read_text()
    # The archive is no node. Its own test reads its metrics.
    for name in set(re.findall(r"proofgate_(?!archive_)\w+", rules)) - {"proofgate_alarm"}:
        wait_for_samples(name)
    # A second process with the identity of the verifier raises an alarm.
    verifier.start_node()
    config = verifier.directory / "verifier.toml"
    wait_for_samples('proofgate_node_up{node="verifier-1"} == 1')
    config.write_text(re.sub("monitor_address.*", "", config.read_text()))
    verifier.start_node()
    wait_for_samples('ALERTS{alertname="ProofgateIntegrityAlarm", alertstate="firing"}')


def check_deployment(binary: Path) -> None:
    os.chdir(cleanup.enter_context(tempfile.TemporaryDirectory()))
    Path("bin").mkdir()
    shutil.copy(binary, "bin/proofgate")
    os.environ["PATH"] = f"{Path('bin').resolve()}:{os.environ['PATH']}"
    os.environ["NO_PROXY"] = os.environ["no_proxy"] = "*"
    run_command("promtool test rules alerts.test.yaml", DEPLOY_DIRECTORY / "monitoring")
    start_api_server()
    install_sites()
    stateful_sets = json.loads(run_command("kubectl get statefulsets -o json"))["items"]
    pods = [Pod(stateful_set) for stateful_set in stateful_sets]
    found_cluster(pods)
    check_monitoring(pods)


if __name__ == "__main__":
    with cleanup:
        check_deployment(Path(sys.argv[1]).resolve())
