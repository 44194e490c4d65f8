"""Runs `proofgate cluster up` as a child process, for the examples and the Python tests."""

import json
import os
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import proofgate

BINARY = os.environ.get("PROOFGATE_BINARY", "proofgate")


@dataclass(frozen=True)
class LocalCluster:
    directory: Path

    def get_bank_config(self, bank_id: int) -> Path:
        return self.directory / "banks" / str(bank_id) / "bank.toml"

    def open_bank(self, bank_id: int) -> proofgate.Bank:
        return proofgate.Bank(self.get_bank_config(bank_id))

    def operate(self, *arguments: str | int | Path) -> str:
        """Run `proofgate operator` with `arguments`, and return its output."""
        config = self.directory / "operator" / "operator.toml"
        command = [BINARY, "operator", "--config", config, *arguments]
        texts = list(map(str, command))
        return subprocess.run(texts, check=True, capture_output=True, text=True).stdout

    def set_sizes(self, sizes: Sequence[int]) -> None:
        """Sign the sizes of the banks 1 to `len(sizes)`."""
        path = self.directory / "sizes.csv"
        path.write_text("".join(f"{index + 1},{size}\n" for index, size in enumerate(sizes)))
        self.operate("set-sizes", path)

    def open_rounds(self, round_count: int) -> None:
        self.operate("resume", "--rounds", str(round_count))


def write_settings(path: Path, settings: Mapping[str, object]) -> Path:
    """Write round settings, whose keys may be dotted, as a TOML file."""
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return path


@contextmanager
def start_cluster(
    directory: Path, model_path: Path, bank_count: int, settings: Mapping[str, object]
) -> Iterator[LocalCluster]:
    """Start a paused cluster under `directory`, with the banks 1 to `bank_count`."""
    cluster = LocalCluster(directory / "cluster")
    command = [BINARY, "cluster", "up", str(cluster.directory), "--paused", "--verifiers=3"]
    command += [f"--banks={bank_count}", f"--model={model_path}"]
    command += [f"--settings={write_settings(directory / 'settings.toml', settings)}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            if not any(line.startswith("The cluster is up") for line in process.stdout or ()):
                raise RuntimeError(f"`proofgate cluster up` exited with status {process.wait()}")
            yield cluster
        finally:
            process.terminate()
            process.communicate()
