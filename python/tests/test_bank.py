"""Rounds, receipts, exceptions, threads and signals."""

import pickle
import signal
import socketserver
import subprocess
import sys
import threading
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import proofgate
import pytest
from local_cluster import BINARY

WEIGHTS = {"weights": np.zeros(4, np.float32)}


def test_a_receipt_survives_a_restart_and_passes_the_audit(create_cluster, join_round, tmp_path):
    cluster = create_cluster(WEIGHTS, retain_proofs=True)
    training_round = join_round(cluster)
    training_round.model["weights"][:] += 0.25
    receipt = training_round.submit(training_round.model)
    assert training_round.submit(training_round.model) == receipt
    with pytest.raises(proofgate.AlreadySubmittedError, match="was not used") as failure:
        training_round.submit(WEIGHTS)
    assert pickle.loads(pickle.dumps(failure.value)).receipt == receipt
    assert receipt.clipping.original_l2_norm == 0.5
    end = training_round.await_end()
    assert (end.participant_count, end.abort_reason) == (1, None)
    np.testing.assert_allclose(end.model["weights"], 0.25, atol=1e-4)

    restarted_bank = cluster.open_bank(1)
    assert restarted_bank.fetch_model() == end.model != restarted_bank.fetch_model(0)
    assert join_round(cluster, restarted_bank).number == 2
    audit = [BINARY, "audit", "fetch", "--round=1", "--proofs", "--output", tmp_path / "bundle"]
    subprocess.run([*audit, "--config", cluster.get_bank_config(1)], check=True)
    audit = [BINARY, "audit", "verify", tmp_path / "bundle", "--receipt", receipt.path]
    subprocess.run(audit, cwd=cluster.directory, check=True)


def test_an_abort_is_reported_after_a_restart(create_cluster, join_round, caplog):
    cluster = create_cluster(WEIGHTS, bank_count=2, min_participants=2)
    training_round = join_round(cluster, other := cluster.open_bank(2))
    cluster.open_bank(1).await_next_round().submit(WEIGHTS)
    reason = training_round.await_end().abort_reason
    join_round(cluster, other)
    assert cluster.open_bank(1).await_next_round().number == 2
    assert caplog.messages == [f"round 1 was aborted: {reason}"]


def test_an_abort_is_reported_and_a_late_bank_is_refused(create_cluster, caplog):
    cluster = create_cluster(WEIGHTS, bank_count=2, min_participants=2)
    bank, late_bank = cluster.open_bank(1), cluster.open_bank(2)
    cluster.open_rounds(1)
    late_round = late_bank.await_next_round()
    for training_round in bank.iterate_rounds(1):
        training_round.submit({"weights": np.full(4, 0.1)})
    reason = "1 updates were accepted; min_participants is 2"
    assert caplog.messages == [f"round 1 was aborted: {reason}"]
    assert training_round.await_end() == proofgate.RoundEnd(training_round.model, 0, reason)

    with pytest.raises(proofgate.LateError, match="round 1 had closed$") as failure:
        late_round.submit(WEIGHTS)
    assert pickle.loads(pickle.dumps(failure.value)).reason == "late"


def test_a_bank_that_is_behind_the_retention_continues_with_the_open_round(create_cluster):
    cluster = create_cluster(WEIGHTS, bank_count=2, retained_rounds=1, duration="1h")
    cluster.operate("resume")
    rounds, other_bank = cluster.open_bank(1).iterate_rounds(), cluster.open_bank(2)
    expired_round = next(rounds)
    for _ in range(4):
        cluster.operate("abort", other_bank.await_next_round().number, "--reason=skip")
    assert other_bank.await_next_round().number == 5
    with pytest.raises(proofgate.LateError):
        expired_round.submit(WEIGHTS)
    open_round = next(rounds)
    # Round 1 was never sealed, so its update may be sent again.
    assert open_round.submit(WEIGHTS).round_number == 5


def test_a_subnormal_weight_survives_the_flush_mode_of_pytorch(create_cluster, run_clock):
    cluster = create_cluster({"weights": np.array([1e-40, 0], np.float32)})
    script = "import torch\ntorch.set_flush_denormal(True)\n"
    script += "training_round = bank.await_next_round()\n"
    script += "training_round.submit(training_round.model)\nprint(flush=True)\n"
    script += "print(training_round.await_end().model.hash)"
    cluster.open_rounds(1)
    with start_script(script, cluster) as process:
        process.stdout.readline()
        with run_clock():
            output, errors = process.communicate(timeout=120)
    assert output.strip() == cluster.open_bank(1).fetch_model(1).hash, errors


def test_proxy_credentials_are_sent_and_never_shown(create_cluster):
    headers = []

    class RefusingProxy(socketserver.StreamRequestHandler):
        def handle(self):
            headers.extend(iter(lambda: self.rfile.readline().strip(), b""))
            self.wfile.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")

    config = create_cluster(WEIGHTS).get_bank_config(1)
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), RefusingProxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        config.write_text(
            'consortium = "../../consortium.toml"\ntimeouts.request = "3s"\n'
            f'proxy = "user:secret@127.0.0.1:{proxy.server_address[1]}"'
        )
        with pytest.raises(proofgate.ProofgateError) as failure:
            proofgate.Bank(config).fetch_model()
        proxy.shutdown()
    assert "secret" not in str(failure.value)
    assert any(header.endswith(b"Basic " + b64encode(b"user:secret")) for header in headers)


def test_a_bank_is_warned_before_its_certificate_expires(create_cluster, caplog):
    cluster = create_cluster(WEIGHTS)
    cluster.open_bank(1)
    assert not caplog.messages
    script = """"$0" identity request bank-1 > bank-1.csr
        "$0" ca sign --authority ../../ca --role bank --validity 15m --output . bank-1.csr
        "$0" identity install bank-1.crt"""
    subprocess.run(["sh", "-ec", script, BINARY], cwd=cluster.get_bank_config(1).parent, check=True)
    cluster.open_bank(1)
    assert caplog.messages[0].startswith("bank-1: the certificate expires at")


def test_a_revoked_bank_gets_the_reason(create_cluster, join_round):
    cluster = create_cluster(WEIGHTS, bank_count=2, duration="1h")
    training_round = join_round(cluster)
    assert 3000 < training_round.remaining_seconds <= 3600
    assert 3000 < training_round.training_seconds < training_round.remaining_seconds - 0.5
    cluster.operate("revoke", "bank-1")
    with pytest.raises(proofgate.RefusedError) as failure:
        training_round.submit(WEIGHTS)
    assert failure.value.reason == "revoked_bank"


def test_a_revoked_bank_gets_no_refusal_that_the_log_cannot_confirm(create_cluster):
    cluster = create_cluster(WEIGHTS, bank_count=2, retained_rounds=1, duration="1h")
    cluster.operate("resume")
    training_round, other_bank = cluster.open_bank(1).await_next_round(), cluster.open_bank(2)
    for _ in range(4):
        cluster.operate("abort", other_bank.await_next_round().number, "--reason=skip")
    cluster.operate("revoke", "bank-1")
    with pytest.raises(proofgate.OutcomeUnknownError, match="round 1"):
        training_round.submit(WEIGHTS)


def test_configuration_errors_and_timeouts_name_their_cause(create_cluster, tmp_path):
    with pytest.raises(proofgate.ConfigurationError, match="missing.toml: No such file"):
        proofgate.Bank(tmp_path / "missing.toml")
    config = create_cluster(WEIGHTS).get_bank_config(1)
    config.write_text('consortium = "../../consortium.toml"\ntimeouts.round = "3s"')
    with pytest.raises(proofgate.ServiceTimeoutError, match="round 1 has not opened"):
        proofgate.Bank(config).await_next_round()


def test_another_thread_runs_while_a_bank_waits(create_cluster):
    cluster = create_cluster(WEIGHTS)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(cluster.open_bank(1).await_next_round)
        with pytest.raises(TimeoutError):
            waiting.result(timeout=0.5)
        cluster.open_rounds(1)
        assert waiting.result().number == 1


def start_script(script, cluster):
    prelude = "import os, signal, sys, proofgate\nbank = proofgate.Bank(sys.argv[1])\n"
    command = [sys.executable, "-c", prelude + script, cluster.get_bank_config(1)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def test_ctrl_c_interrupts_a_wait(create_cluster):
    # A process that was started in the background inherits an ignored SIGINT.
    script = "signal.signal(signal.SIGINT, signal.default_int_handler)\n"
    script += "print(flush=True)\nbank.await_next_round()"
    with start_script(script, create_cluster(WEIGHTS)) as process:
        process.stdout.readline()
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(timeout=1)
        process.send_signal(signal.SIGINT)
        assert "KeyboardInterrupt" in process.communicate(timeout=60)[1]


def test_a_signal_handler_can_call_the_package_during_a_wait(create_cluster, join_round):
    cluster = create_cluster(WEIGHTS, duration="1h")
    expected_hash = join_round(cluster).model.hash
    # The handler acts only on a signal that interrupts the wait for round 2.
    script = """def handle_signal(_, frame):
    if frame.f_code.co_name == "await_next_round":
        signal.signal(signal.SIGALRM, signal.SIG_IGN)
        print(bank.fetch_model().hash)
        sys.exit(0)
bank.await_next_round()
signal.signal(signal.SIGALRM, handle_signal)
signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
bank.await_next_round()"""
    with start_script(script, cluster) as process:
        output, errors = process.communicate(timeout=120)
    assert (process.returncode, output.strip()) == (0, expected_hash), errors


def test_a_daemon_thread_that_logs_in_submit_does_not_abort_the_exit(create_cluster):
    # The filter wakes while the destructor delays the finalization of the interpreter.
    script = """import logging, threading, time
class SlowModule:
    def __del__(self, sleep=time.sleep):
        sleep(1)
sys.modules["slow"], is_logging = SlowModule(), threading.Event()
logging.getLogger("proofgate").addFilter(lambda record: is_logging.set() or time.sleep(0.5))
training_round = bank.await_next_round()
weights = {"weights": training_round.model["weights"] + 1e6}
threading.Thread(target=training_round.submit, args=[weights], daemon=True).start()
assert is_logging.wait(60)"""
    cluster = create_cluster(WEIGHTS)
    cluster.open_rounds(1)
    with start_script(script, cluster) as process:
        errors = process.communicate(timeout=120)[1]
    assert process.returncode == 0, errors


def test_a_forked_process_fails_instead_of_hanging(create_cluster):
    script = "os.wait() if os.fork() else bank.await_next_round()"
    with start_script(script, create_cluster(WEIGHTS)) as process:
        assert 'start method "spawn"' in process.communicate(timeout=60)[1]


def test_a_bank_follows_a_rollback_and_another_architecture(create_cluster, join_round, tmp_path):
    cluster = create_cluster(WEIGHTS)
    proofgate.write_initial_model(tmp_path / "next.safetensors", {"layer": np.ones((2, 3), "f4")})
    bank = cluster.open_bank(1)
    first = join_round(cluster, bank)
    first.submit({"weights": np.full(4, 0.1)})
    assert first.await_end().model != first.model
    cluster.operate("rollback", 0)
    restored = join_round(cluster, bank)
    assert (restored.number, restored.model) == (3, first.model)

    restored.await_end()
    cluster.operate("load-model", tmp_path / "next.safetensors")
    replaced = join_round(cluster, bank)
    replaced.submit({"layer": np.full((2, 3), 1.25)})
    np.testing.assert_allclose(replaced.await_end().model["layer"], 1.25, atol=1e-3)


def test_the_package_and_the_binary_name_one_release():
    output = subprocess.run([BINARY, "--version"], check=True, capture_output=True, text=True)
    assert output.stdout.startswith(f"proofgate {proofgate.__version__} (commit ")
