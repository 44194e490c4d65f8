# What a bank is told

## Problem

A bank could get a wrong answer in three ways. After `rotate-key`, 7 of 41 rotations gave `revoked_bank` for an update that was in the model. A second
`submit` with other weights returned the first receipt. With `torch.set_flush_denormal(True)`, a bank derived another model and blamed the cluster.

## A denied call

| Option | Verdict |
|---|---|
| A status code for "revoked" instead of the text | Still wrong: the denial says nothing about a header that is already in the log |
| Always "outcome unknown" | True, but a bank that was revoked before it sent anything would lose its documented refusal |
| Let a revoked key call `Submit` | Also lets it ask for upload targets and propose commands |
| One read, `GetRevocation`, that a revoked key may call | Chosen. The log answers for a header that this key has signed, and only an undecided one is unknown |

A bank that is denied outside a submission gets `revoked_bank` only if it has no saved submission.

## A second update

Quantization is random, so two submissions cannot be compared. The bank stores a digest of the plain update beside the submission. It is not in the
receipt, which goes to auditors and would confirm a guessed update. A submission that version 1 saved has no digest, and is compared by the norm in its clipping report.

## The floating-point mode

Threads inherit the mode, so the client's own threads have it too. Software conversions of subnormal numbers would cost the step its vectorization.
The client instead resets the control register around each computation, in two lines of assembly. A derived model that still differs is downloaded.

## Proxies and addresses

The library's parser of proxy URLs ignores a password with `/` or `#`, so the client splits at the last `@` itself. Nodes ignore `HTTPS_PROXY`: an upgrade
on a machine that sets it would otherwise send Raft through the proxy. Failover between the addresses of a name races whole TLS handshakes, because the kernel of a
hung server still accepts TCP connections.
