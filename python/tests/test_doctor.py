"""`python -m proofgate doctor`, and the check of the state directory."""

import json
import subprocess
import sys

import numpy as np
import proofgate
import pytest


def test_doctor_reports_a_ready_bank_and_then_its_unusable_state_directory(create_cluster):
    config = create_cluster({"weights": np.zeros(4, np.float32)}).get_bank_config(1)
    command = [sys.executable, "-m", "proofgate", "doctor", "--timeout=60s"]
    result = subprocess.run(command, cwd=config.parent, capture_output=True, text=True, check=True)
    assert "ready: no problem" in result.stdout

    config.write_text('consortium = "../../consortium.toml"\nstate_directory = "dangling"')
    (config.parent / "dangling").symlink_to("unmounted/state")
    with pytest.raises(proofgate.ConfigurationError, match="state_directory is unusable"):
        proofgate.Bank(config)
    command += [f"--config={config}", "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["problems"][0]["code"] == "state_directory"
