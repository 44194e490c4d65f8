# Signed refusals for every bank, and `doctor`

## Problem

Release 0.2 gave a bank four answers that it could not use or prove:

- A revoked key got `revoked_bank` without signatures, because it could not call `SignRefusal`. Without a submission, the word of one coordinator sufficed.
- A bank that knew of its round's end made up `late` itself, also when the log would have said `round_aborted` or `expired`. It made up `unknown_bank` from two unsigned answers.
- A read-only state directory showed only after training, and a file system without directory syncs gave "os error 22".
- A proxy that inspects TLS gave "UnknownIssuer", which invites the one remedy that cannot work.

## Refusals

| Option | Verdict |
|---|---|
| Keep comparing two unsigned answers to `GetRevocation` | A second mechanism, and the bank has nothing to show |
| Let a revoked key call `SignRefusal`, for headers that it has signed | Chosen. One function now confirms every refusal |
| Report a revoked bank without a submission as a mere denial | Breaks the documented exit status 3 of `proofgate submit` |
| `SignRevocation`, a notice whose subject is the key | Chosen for that bank |
| Derive the refusal of an ended round from its certificate | The certificate does not say whether the abort preceded the deadline |
| Prove and send for an ended round too | Chosen. It costs a late bank one proof |

An honest coordinator denies a bank that is not enrolled, so the local `unknown_bank` could only follow from a lie. The bank now asks another coordinator about the next round.

## The state directory

The check does the real operations on a temporary file, since permission bits say nothing about a read-only mount, a quota or a FUSE driver. It creates no directory, so `doctor` under `sudo` leaves nothing that the bank's user cannot write.

| Missing | Decision |
|---|---|
| `flock` | Works. The guess that the client takes a lock was wrong: only a node's body store does |
| Directory syncs | Works. After a power loss the saved submission may be gone, and a second one has fresh masks and is refused as `commitment_conflict`. That costs one round in a rare case; an error would cost every round. `EIO` is still an error |
| File syncs | An error. A file could be visible and empty after a power loss |
| Both hard links and exclusive renames | An error. Two processes could replace each other's submission, and one would upload a body that its header does not name |

## TLS inspection

rustls does not hand out a certificate that it has rejected, so the client has a verifier of its own around the library's two checks. It first asks whether the certificate could be a node's at all: an Ed25519 key and one principal's name.
That tells a proxy from a rotated authority, and still names the proxy after someone has added its authority to `ca.crt`. The call keeps retrying, because a captive portal or one bad route passes; a warning is logged at once.

## Measuring the link

A real blob could serve for the download, but none exists before round 1, and nothing comparable exists for the upload. Two RPCs therefore move zeros, for 4 s or 8 MiB. The receiver measures, since a sender sees only its buffers fill, and
it skips the first quarter as slow start. A node gives a bank 12 transfers in an hour, 96 MiB at most.

On links emulated packet by packet between two network namespaces, one run each on a loaded machine:

| Link | Bank's congestion control | Round trip | Upload, download (Mbit/s) | Time |
|---|---|---|---|---|
| 100 Mbit/s, 40 ms | BBR | 42 ms | 96.5, 96.5 | 2.5 s |
| 2 Mbit/s, 80 ms | BBR | 83 ms | 1.90, 1.76 | 9.8 s |
| 25 Mbit/s, 250 ms, 1% loss | BBR | 252 ms | 14.5, 15.1 | 12.7 s |
| The same | CUBIC | 252 ms | 0.42, 19.6 | 12.9 s |

A missing BBR made no difference on the first two links, so it is a warning; on the third, `slow_link` is the error. Under loss, 4 s give a figure well below the link's capacity.
