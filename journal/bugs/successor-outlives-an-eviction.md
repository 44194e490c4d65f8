# A signature on a successor outlived an eviction

- **Found by:** the simulation of the signers, at seed 7007627.
- **How it showed:** One of four members signed a successor. The eviction settled on nothing, and dropped that promise. The next leader lied too, and had the evicted key: it had two members announce the round, and the third sign the same successor. Both had a majority.
- **Cause:** A signature on a committee names no epoch, so one from before the eviction and one from after it added up. An announcement names the operators' chain, but only the order record refused an old one, and that file may be missing.

None of these was built but the last:

| Option | Verdict |
|---|---|
| An epoch in the committee, or in the signed digest | A new canonical encoding in logs, `consortium.toml`, bundles and exports. Logs of 0.4 with a change after an eviction would need their own rule to replay |
| Keep the promise | Three of three members must sign, so the round could never open |
| Refuse the dropped successor from then on | A member that misses the settlement does not know it. The usual order after an eviction is the very one that the leader has ignored |
| Complete every successor that one member reports | One false report could then install any committee |
| **Vote first, for one epoch** | Chosen |

- **Fix:** What was the signature is now a vote, with the same rules and the same field of the record, and it names the epoch. A member signs the committee only with a majority's votes of its own epoch. Every eviction then finds enough of those votes to complete that successor, so it drops only votes, which are void after it. A signer also refuses an announcement from before the latest eviction. No stored format changes.
- **Tests:** `signers::epochs`. The simulation now runs five episodes after an eviction that settles on nothing, with a new round. Without the rule on votes, seed 2,694 then signs two successors.
- **Cost:** One more call and one more sync per member in each change of the committee.
- **Limit:** A remaining member that lies later can add its own signature to those of one honest member and the evicted one, on an announcement or a certificate that the eviction has dropped. That takes two sites, and a signature cannot be withdrawn.
