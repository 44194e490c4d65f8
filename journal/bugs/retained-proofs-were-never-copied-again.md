# Planned replacements lost retained proofs

- **Found by** three model testers.
- **Symptom.** Two replaced coordinators, two drained ingest nodes or two lost disks, at any distance in time, lost proofs of retained rounds.
- **Cause.** A proof stayed on the two nodes that had taken its body.
- **Fix.** With `retain_proofs`, each coordinator copies every proof as soon as it is accepted, and checks it against its header. A newcomer or a new disk does so before it votes.
- **Rejected.** Restoring two copies: it needs a record of the holders, a handover for drains, and still loses proofs when half of the coordinators are lost.
- **Test.** `retained_proofs_survive_the_loss_of_every_node_in_turn`.
- **Cost.** Only with `retain_proofs`. By calculation, at 3,000 proofs of 295 kB, each coordinator receives and stores 0.9 GB per retained round.
