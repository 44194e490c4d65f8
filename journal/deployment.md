# Deployment and monitoring

Model testers who acted as a site's operators could not scrape a node by its name or move a coordinator, and had no metric for disks, releases or traffic, no alert rules and no chart.

## Host names

The check of `Host` stops DNS rebinding, which lets a web page read an unauthenticated port through an operator's browser. Exempting `/metrics` was rejected, since it holds alarms and the banks' certified reports.
`monitor_hosts` lists exact names. `/healthz` and `/readyz` reveal one bit, and load balancers call them by any name, so they are exempt.

## A coordinator's address

| Option | Verdict |
|---|---|
| Replace the coordinator | The only way in 0.4: a new id, new keys and a copy of all data |
| Announce `advertised_address` in heartbeats, as ingest nodes do | Banks learn coordinators only from signed committees, and a lying leader could redirect them |
| **A committee change that keeps the members** | Chosen. Signers, banks and audits already follow such changes |

Raft's membership stores an address with each disk. Rewriting it would add a kind of membership change for the check of hostile logs to judge. Instead, a node's dials look a former address up in the latest committees that it has verified,
which also covers an old `consortium.toml`. A differing `advertised_address` raises an alarm and does not stop the start, since the restart and the order may come in either order.

## Traffic between sites

Counting in the RPC layer would miss framing, TLS and pings, which a cloud bills too. Each socket therefore adds to a counter of its peer once the handshake has named it, at one more atomic addition per read or write.
Banks share one counter, so the series do not grow with the roster. The site is looked up at scrape time, since a node connects before it is registered.

## Alerts

The suggested `changes(published_round[30m]) == 0` suited only rounds of ten minutes, and fired whenever Prometheus had just started. The rule now compares the age of the latest round with its duration. Rules aggregate by `job` and `task`.

## The chart

| Question | Choice | Why |
|---|---|---|
| One StatefulSet per role, or per node | Per node | Ids are given by the consortium and never reused, so they are no ordinals, and each node has its own address |
| Keys in a Secret, or in a volume | A volume | A key never leaves its machine, and the signer's record must be written beside it. A Secret would invite a second pod with the same key |
| Publish unready addresses | Yes | A coordinator is ready only once a majority reaches it |
| Liveness probe | None | A node aborts on a fatal error, and a restart under load only adds load |

Neither Debian 12 nor conda-forge has Grafana, so only the dashboard's queries were run. No container runtime was used.
