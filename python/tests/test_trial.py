"""The commands of the Compose file run, with a directory for each volume and no container."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import yaml
from local_cluster import BINARY

TRIAL = Path(__file__).parents[2] / "deploy" / "trial"


def copy_scripts(directory, port):
    """Give each site a loopback address in place of its host name, and shorten the rounds."""
    shutil.copytree(TRIAL, directory)
    for name, old, new in [
        ("setup.sh", "coordinator-$site:7400", f"127.0.74.$site:{port}"),
        ("setup.sh", "0.0.0.0:7400", f"127.0.74.$site:{port}"),
        ("setup.sh", "0.0.0.0:7480", f"127.0.75.$site:{port}"),
        ("settings.toml", "20s", "6s"),
    ]:
        text = (directory / name).read_text()
        assert old in text
        (directory / name).write_text(text.replace(old, new))


def test_the_trial_trains_a_model_at_four_sites(tmp_path):
    compose = yaml.safe_load((TRIAL / "compose.yaml").read_text())
    services, volumes = compose["services"], tmp_path / "trial"
    for name in compose["volumes"]:
        (volumes / name).mkdir(parents=True)
    directories = [Path(shutil.which(BINARY)).parent, Path(sys.executable).parent]
    environment = os.environ | {"PATH": ":".join([*map(str, directories), os.environ["PATH"]])}

    with ExitStack() as stack:
        # The port is not given to another socket while this one is bound.
        reservation = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        copy_scripts(tmp_path / "scripts", reservation.getsockname()[1])

        # Docker copies the host's proxy into containers. This one never answers.
        proxy = f"127.0.0.1:{reservation.getsockname()[1]}"
        environment |= {"HTTPS_PROXY": proxy, "https_proxy": proxy, "no_proxy": "localhost"}

        def start_service(name):
            service = services[name]
            command = [
                part.replace("/opt/trial", f"{tmp_path}/scripts") for part in service["command"]
            ]
            if service["build"]["target"] == "node":
                command, directory = (
                    ["proofgate", *command],
                    volumes / service["volumes"][0].split(":")[0],
                )
            else:
                directory = tmp_path / service["working_dir"].lstrip("/")
            variables = environment | service["environment"]
            process = stack.enter_context(subprocess.Popen(command, cwd=directory, env=variables))
            stack.callback(process.send_signal, signal.SIGKILL)
            return process

        def get_status(*arguments):
            command = [BINARY, "status", "--json", *arguments]
            return json.loads(subprocess.check_output(command, cwd=volumes / "operator"))

        assert start_service("setup").wait() == 0
        for name in services.keys() - {"setup", "operator", "banks"}:
            start_service(name)
        assert start_service("operator").wait() == 0
        banks = start_service("banks")
        # A second `docker compose up` runs both scripts again.
        assert [start_service(name).wait() for name in ("setup", "operator")] == [0, 0]

        timeout_at = time.monotonic() + 120
        while (
            len(reports := [one["report"] for one in get_status()["rounds"] if one["report"]]) < 2
        ):
            assert time.monotonic() < timeout_at and banks.poll() is None
            time.sleep(0.5)
        assert reports[-1]["metrics"][0]["mean"] < 0.6 < 0.8 < reports[0]["metrics"][0]["mean"]
        nodes = get_status()["nodes"]
        assert [node["site"] for node in nodes if node["is_up"]] == [1, 2, 3, 4] * 2
        assert "included" in [one["outcome"] for one in get_status("--bank=8")]
