# An earlier committee's majority verified a receipt or an abort

- **Found by:** a model's review of one hacked site.
- **How it showed:** After a committee had grown from 3 to 4, or from 5 to 6, a verifier that had not seen the change accepted one signature too few. A bank that had joined the round was not affected, since the announcement shows the committee's size.
- **Why no verifier could fix it:** The receipt with two signatures was, byte for byte, a valid one of a cluster that had never grown. Online, the verifier can wait for only two of the three members that it knows. Those may be the liar and a member from which the liar has kept the change. A model reviewer confirmed that, and that a fix must exclude earlier banks, which 0.5 does anyway.

| Option | Verdict |
|---|---|
| A field for the committee in batches and certificates | New encodings of both in the log, receipts, bundles and exports, and a rule for which rounds must have it |
| A new signing key per committee | Every site would take part in every change |
| Signatures cover the committee's version | A verifier with an old `consortium.toml` would also refuse the valid receipts after a replacement |
| **Signatures cover the size of the majority** | Chosen |

- **Fix:** Members of any committee but the founding one sign `Committee::bind_digest` of a batch or a certificate. A verifier accepts a signature on the digest that is bound to the majority which it knows, or on the plain digest.
  No honest signer of a grown committee gives either for the smaller majority. No statement or format changes, and stored signatures verify as before.
- **Limit:** A signature that release 0.4 gave stays unbound.
- **Cost:** None until a committee changes. After that, a plain signature costs two verifications: a few for each round, and all in an audit of rounds from 0.4.
- **Test:** `signer::smaller_committee_counts_no_signature_of_its_successor`.
