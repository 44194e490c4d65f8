# What goes through the log

## Problem

A receipt needs a header, a durable body, two verdicts, three mask claims and a majority of signatures. Each can be half done
when a node dies. Every piece of state outside the log needs its own recovery code, and every piece inside it costs a commit.

## Decisions

These were decided by reasoning before any code ran; the alternatives were not built unless a figure is given.

| Question | Options | Choice and reason |
|---|---|---|
| Signatures on receipts, announcements and certificates | (a) The serving coordinator collects them by RPC and caches them. (b) Each coordinator logs its signature | (b). It costs a fourth commit per receipt. In return a resend gets byte for byte the same receipt from any coordinator, even after the signers were replaced, and one 100-line mechanism serves all four statement types |
| Verdicts | (a) One entry per verdict. (b) The leader tallies, and logs the decision | (b). Verdicts carry the mask claims, and would double the log. A new leader verifies again what was in flight |
| Publishing | (a) The leader computes the model and copies it to a majority. (b) Every coordinator computes it, and a majority of equal attestations publishes | (b). Each had to audit before signing anyway, so (a) only adds an 8 to 24 MB copy to the critical path |
| When the next round opens | At publication, or once the certificate has its signatures | The latter. A coordinator that was down during the seal then finds the commitments still in the current round, and audits with the same code as the others |
| Subset keys | Per epoch, or per round | Per round. Three small entries per round replace all rotation and erasure logic |
| Header and body | One streaming call, or `Submit`, `Upload`, `Submit` | Three idempotent calls. The answer to `Submit` always says what is missing, so first attempt, retry, resume and upload after a lost disk are one loop |
| Holder incarnation | Per disk, or per process start | Per start. A rolled-back disk keeps its id, so a per-disk id would miss it. The price is that a restarted node rereads its bodies of the current round |
| Ingest on coordinators | A configuration flag, or automatic | Automatic: coordinators take bodies only while the dedicated nodes have none to spare. The flag existed briefly, and made a cluster with two ingest nodes stall when one died |
| A body that does not match its header | Refuse at once, or after two nodes saw it | Two nodes, so that one node with bad memory cannot refuse an honest bank |
| redb commit | Two-phase, or one-phase | One-phase. Its silent fallback to the previous commit is exactly what the write counter detects, so a commit costs two syncs instead of three. An append-only file later replaced redb: `service-speed.md` |
| Body files | A file per body, an append log with checksums, or fixed-size slots | Slots. All bodies of a round have one length, so a torn record cannot hide the next, and the header's digests already are the checksum |
| State machine storage | In redb, or in memory with snapshots | In memory: 3,000 banks take about 15 MB at full size |
