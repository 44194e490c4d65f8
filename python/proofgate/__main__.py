"""`python -m proofgate`: the commands of `proofgate` that a bank needs."""

import argparse
import os
import sys
from pathlib import Path

from proofgate import _native
from proofgate.errors import ProofgateError


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m proofgate")
    parser.add_argument("--version", action="version", version=f"proofgate {_native.__version__}")
    groups = parser.add_subparsers(required=True)
    identity = groups.add_parser("identity", help="manage this bank's key and certificate")
    commands = identity.add_subparsers(dest="command", required=True)

    request = commands.add_parser(
        "request", help="generate a private key, unless one exists, and print a signing request"
    )
    request.add_argument("principal", help="the role and the id, such as bank-17")
    request.add_argument(
        "--name", action="append", default=[], help="a further DNS name or IP address; repeatable"
    )
    install = commands.add_parser("install", help="check and install a certificate")
    install.add_argument("certificate", type=Path, help="the certificate that the authority issued")
    install.add_argument(
        "--ca-certificate",
        type=Path,
        metavar="FILE",
        help="the authority's ca.crt; a renewal keeps the installed one by default",
    )
    show = commands.add_parser("show", help="print the principal, the public key and the expiry")
    for command in (request, install, show):
        command.add_argument(
            "--identity",
            type=Path,
            default=os.environ.get("PROOFGATE_IDENTITY", "identity"),
            metavar="DIRECTORY",
            help="the directory of the key and the certificates (default: %(default)s)",
        )

    doctor = groups.add_parser("doctor", help="check this bank's files, routes and link")
    doctor.set_defaults(command="doctor")
    doctor.add_argument(
        "--config",
        type=Path,
        default=os.environ.get("PROOFGATE_CONFIG"),
        metavar="FILE",
        help="the bank's configuration file (default: bank.toml, if it exists)",
    )
    doctor.add_argument(
        "--timeout",
        metavar="DURATION",
        help="the longest wait for each step of a connection, and for each call (default: 5s)",
    )
    doctor.add_argument("--json", action="store_true", help="print the result as JSON")
    return parser


def run_command(arguments: argparse.Namespace) -> str:
    if arguments.command == "doctor":
        output, is_ready = _native.diagnose_bank(
            arguments.config, arguments.timeout, arguments.json
        )
        if not is_ready:
            print(output)
            raise ProofgateError("this bank is not ready for a round")
        return output
    directory = arguments.identity
    if arguments.command == "request":
        return _native.create_signing_request(directory, arguments.principal, arguments.name)
    if arguments.command == "install":
        certificate, ca_certificate = arguments.certificate, arguments.ca_certificate
        return _native.install_certificate(directory, certificate, ca_certificate)
    return _native.describe_identity(directory)


if __name__ == "__main__":
    try:
        print(run_command(build_parser().parse_args()).rstrip())
    except ProofgateError as error:
        sys.exit(f"error: {error}")
