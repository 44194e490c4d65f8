# Installing

## A bank's key

A bank needed the Rust binary only for two commands, `identity request` and `identity install`.

| Option | Verdict |
|---|---|
| Put the binary in the wheel | It holds the nodes and the simulator, which use calls that only Linux has |
| Generate the key with Python's `cryptography` | A second implementation of the names, the file modes and the checks |
| Call the Rust functions from the package | Chosen. The checks of `install` moved from the command line into the library |

The entry point is `python -m proofgate`, because a script named `proofgate` would shadow the binary wherever both are installed.

## macOS

No Mac was available. The expectation was that the client's Linux-only calls (`O_DIRECT`, `fadvise`, BBR, `SO_RCVLOWAT`) would break the build. They were already conditional, and the wheel built unchanged:

```sh
maturin build --zig --target aarch64-apple-darwin    # Rust 1.96 with that target's standard library, and ziglang from PyPI
```

This compiles and links the C and the assembly of aws-lc too. It shows nothing about behavior: the proof's portable arithmetic has run only on x86-64, and the wheel has never been loaded.

## The Compose trial

`proofgate init` could have laid out the trial in one command, but its directory holds every key, and each container would have mounted all of them. The scripts use the operator guide's commands instead, with one
volume per node. No Docker engine was available; [trial.md](../docs/trial.md#how-far-this-is-tested) says what was tested in its place.

## Fewer commands

For four coordinators, one operator and two banks, the guide's steps took 35 commands from the authority to the first round, and four edited configuration files. `proofgate setup` and
`operator start` take 20: two on each of the seven machines, one at the authority, four to start the nodes and one to begin. Requests still go into a directory per role, because a file
name alone would let a bank's request become an operator's certificate. `setup install` formats a coordinator only when it installs `consortium.toml`, so running it again formats nothing.
