#!/usr/bin/env python3
"""Runs a workload on emulated machines with limited links. Needs root and iproute2.

    unshare --net --mount benches/service/shaped_round.py workloads/shaped_round.toml OUTPUT

Each site has two machines: one with a coordinator and an ingest node, and one with a verifier and
an ingest node. A machine is a network namespace with its own cores. Each site has a router, with
one link to every other site and one to the banks, which get the remaining cores. The links queue
and drop real packets, and those between sites have the workload's round trip.
`time_table.py OUTPUT/*/` reads the result.
"""

import argparse
import itertools
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from delay_line import open_interface, start_forwarding
from stages import TRACE_ENVIRONMENT

LOAD_PROCESS_COUNT = 24
QUEUE_LATENCY = "100ms"


@dataclass
class Machine:
    site: int
    index: int
    cores: list[int]
    # The id of its node of each role.
    nodes: dict[str, int]

    @property
    def name(self) -> str:
        return f"site-{self.site}-machine-{self.index}"

    @property
    def address(self) -> str:
        return f"10.{self.site}.{self.index}.2"


def run_in_namespace(namespace: str, command: str) -> None:
    subprocess.run(["ip", "netns", "exec", namespace, *command.split()], check=True)


def connect_namespaces(
    ends: tuple[str, str], subnet: str, mbit_s: float | None, has_delay: bool = False
) -> list[int]:
    """Gives the ends the hosts 1 and 2 of `subnet`. Each interface has the name of its peer.

    Returns the ends of the delay line, if the link has one.
    """
    interfaces = [peer.replace("site-", "s").replace("machine-", "m") for peer in ends[::-1]]
    if not has_delay:
        command = f"ip link add name {interfaces[0]} type veth peer name {interfaces[1]}"
        subprocess.run(command.split(), check=True)
    descriptors = [open_interface(it) for it in interfaces if has_delay]
    for host, (namespace, interface) in enumerate(zip(ends, interfaces, strict=True), 1):
        subprocess.run(["ip", "link", "set", "dev", interface, "netns", namespace], check=True)
        run_in_namespace(namespace, f"ip address add {subnet}.{host}/24 dev {interface}")
        run_in_namespace(namespace, f"ip link set {interface} up")
        if mbit_s:
            limit = f"rate {mbit_s}mbit burst 256k latency {QUEUE_LATENCY}"
            run_in_namespace(namespace, f"tc qdisc add dev {interface} root tbf {limit}")
    return descriptors


def create_network(machines: list[Machine], arguments: Any) -> None:
    # The names of the namespaces exist only in the caller's mount namespace.
    Path("/run/netns").mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)
    sites = sorted({it.site for it in machines})
    for name in ["banks", *(f"site-{it}" for it in sites), *(it.name for it in machines)]:
        subprocess.run(["ip", "netns", "add", name], check=True)
        run_in_namespace(name, "ip link set lo up")
    for site in sites:
        run_in_namespace(f"site-{site}", "sysctl --quiet net.ipv4.ip_forward=1")
        connect_namespaces((f"site-{site}", "banks"), f"10.0.{site}", None)
        run_in_namespace("banks", f"ip route add 10.{site}.0.0/16 via 10.0.{site}.1")
    idlest_cores = [core for it in machines if "verifier" in it.nodes for core in it.cores]
    round_trip_ms = tomllib.loads(arguments.workload.read_text())["cluster"]["site_round_trip_ms"]
    for first, second in itertools.combinations(sites, 2):
        subnet = f"10.{100 + first}.{second}"
        routers = (f"site-{first}", f"site-{second}")
        ends = connect_namespaces(routers, subnet, arguments.site_mbit_s, has_delay=True)
        start_forwarding(ends, round_trip_ms / 1e3, idlest_cores)
        run_in_namespace(f"site-{first}", f"ip route add 10.{second}.0.0/16 via {subnet}.2")
        run_in_namespace(f"site-{second}", f"ip route add 10.{first}.0.0/16 via {subnet}.1")
    for machine in machines:
        subnet, is_last = f"10.{machine.site}.{machine.index}", machine.site == sites[-1]
        mbit_s = (is_last and arguments.last_site_mbit_s) or arguments.machine_mbit_s
        connect_namespaces((f"site-{machine.site}", machine.name), subnet, mbit_s)
        run_in_namespace(machine.name, f"ip route add default via {subnet}.1")


def start_process(
    stack: ExitStack, namespace: str, cores: list[int], command: list[Any], log: Path
) -> subprocess.Popen[bytes]:
    prefix = ["ip", "netns", "exec", namespace, "taskset", "--cpu-list", ",".join(map(str, cores))]
    process = subprocess.Popen(
        [*prefix, *map(str, command)],
        stdout=stack.enter_context(log.open("w")),
        stderr=subprocess.STDOUT,
        env=TRACE_ENVIRONMENT | os.environ,
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def find_latest_time(log: Path, key: str, value: str) -> float:
    """Returns the Unix time of the latest record whose `key` has `value`, or zero."""
    lines = [it for it in log.read_text().splitlines() if f'"{key}":"{value}"' in it]
    return datetime.fromisoformat(json.loads(lines[-1])["timestamp"]).timestamp() if lines else 0


def silence_leader_site(logs: dict[int, Path], delay_s: float) -> None:
    """Drops every packet of the leader's site, `delay_s` after the first round has opened."""
    while not (opened_s := max(find_latest_time(it, "phase", "Open") for it in logs.values())):
        time.sleep(0.5)
    time.sleep(opened_s + delay_s - time.time())
    site = max(logs, key=lambda it: find_latest_time(logs[it], "message", "leading"))
    run_in_namespace(f"site-{site}", "sysctl --quiet net.ipv4.ip_forward=0")
    print(f"site {site} is silent", flush=True)


def run_round(machines: list[Machine], bank_cores: list[int], arguments: Any) -> None:
    binary, workload, output = arguments.binary.resolve(), arguments.workload, arguments.output
    with ExitStack() as stack:
        cluster = Path(stack.enter_context(tempfile.TemporaryDirectory()), "cluster")
        command = [binary, "init", cluster, "--workload", workload]
        for role, port in [("coordinator", 7000), ("ingest", 7001)]:
            hosts = sorted((it.nodes[role], it.address) for it in machines if role in it.nodes)
            command += [f"--{role}-addresses", ",".join(f"{host}:{port}" for _, host in hosts)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        for machine in machines:
            (directory := output / machine.name).mkdir(parents=True)
            sampler = [Path(__file__).with_name("sample_machine.py")]
            command = [sys.executable, *sampler, "--interface", f"s{machine.site}"]
            for role, node_id in machine.nodes.items():
                node = [binary, role, "--config", cluster / f"nodes/{role}-{node_id}/node.toml"]
                log = directory / f"{role}.log"
                process = start_process(stack, machine.name, machine.cores, node, log)
                command.append(f"{role}={process.pid}")
            start_process(stack, machine.name, machine.cores, command, directory / "samples")
        (directory := output / "banks").mkdir()
        command = [sys.executable, *sampler, "--interface", "lo", f"sampler={os.getpid()}"]
        start_process(stack, "banks", bank_cores, command, directory / "samples")
        commands = {"operator": ["run-rounds"]} | {
            f"load-{index}": ["load", "--shard", f"{index}/{LOAD_PROCESS_COUNT}"]
            for index in range(LOAD_PROCESS_COUNT)
        }
        clients = []
        for name, words in commands.items():
            options = ["--directory", cluster, "--history", directory / f"{name}.jsonl"]
            command, log = [binary, *words, workload, *options], directory / f"{name}.txt"
            clients.append(start_process(stack, "banks", bank_cores, command, log))
        end_s = time.monotonic() + arguments.timeout_s
        if arguments.silence_at_s is not None:
            logs = {
                it.site: output / it.name / "coordinator.log" for it in machines if it.index == 1
            }
            duration_s = tomllib.loads(workload.read_text())["round"]["duration_s"]
            silence_leader_site(logs, duration_s + arguments.silence_at_s)
        for client in clients:
            client.wait(end_s - time.monotonic())
        scan = ["--history", directory / "scan.jsonl"]
        subprocess.run([binary, "scan", workload, cluster / "nodes", *scan], check=False)
    report = ["--report", output / "report.json"]
    sys.exit(subprocess.run([binary, "check", *directory.glob("*.jsonl"), *report]).returncode)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("output", type=Path, help="a new directory for the logs and histories")
    parser.add_argument("--binary", type=Path, default=Path("target/release/proofgate"))
    parser.add_argument("--machine-cores", type=int, default=3)
    parser.add_argument("--machine-mbit-s", type=float, help="each machine's link, each way")
    parser.add_argument("--last-site-mbit-s", type=float, help="the same, at the last site")
    parser.add_argument("--site-mbit-s", type=float, help="between each two sites, each way")
    parser.add_argument(
        "--silence-at-s", type=float, help="when the leader's site is cut off, from the deadline"
    )
    parser.add_argument("--timeout-s", type=float, default=500)
    arguments = parser.parse_args()
    site_count = tomllib.loads(arguments.workload.read_text())["cluster"]["sites"]
    cores = iter(sorted(os.sched_getaffinity(0)))
    machines = [
        Machine(site, index, list(itertools.islice(cores, arguments.machine_cores)), nodes)
        for site in range(1, site_count + 1)
        for index, nodes in [
            (1, {"coordinator": site, "ingest": site}),
            (2, {"verifier": site, "ingest": site + site_count}),
        ]
    ]
    if not (bank_cores := list(cores)):
        parser.error(f"{len(machines)} machines of {arguments.machine_cores} cores leave no core")
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    create_network(machines, arguments)
    run_round(machines, bank_cores, arguments)


if __name__ == "__main__":
    main()
