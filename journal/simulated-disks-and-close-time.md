# Disk rates and the service's share of the turnaround in the simulator

**Problem.** The collapse under overload showed on cloud disks of 125 MiB/s, which no local run had. The turnaround also mixed the banks' upload time with the service's work.

## The disk

| Option | Verdict |
|---|---|
| cgroup `io.max`, or a device-mapper target | Needs root or delegation, and a block device per node. Not tried |
| FUSE | Needs `/dev/fuse`, and copies every byte through the simulator. Not tried |
| A failpoint in the nodes | Cannot measure an earlier release. Not tried |
| The existing seccomp filter, with a queue per node | Chosen. It also had to intercept `pwritev`, which carries the bodies, and reads its lengths from `/proc/PID/mem` |

A buffered write joins the queue at once. A real kernel may hold it for 30 s, and never write it if the file is deleted first. So the model is pessimistic about short-lived unsynced files.
`full_disk` still lets `pwritev` pass, as before, so it does not stop the writes of bodies.

## `close_to_model_s`

The answer to an upload comes after the holder's sync and the log entry, which are the service's time, so it cannot mark the last byte. The simulator samples each bank's count of sent bytes instead, which needs no hook
in the library. A dead bank learns of its expiry only after the round, so the operator polls the status for that. Both err toward a larger share.

## Dead banks

The first round keeps the banks of earlier runs, so its figures stay comparable. Later rounds rotate through a shuffled list of the plainly honest banks.
