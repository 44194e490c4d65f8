# A restore of more than 113 steps could not be applied

- **Found by:** a model tester.
- **How it showed:** Under a threshold of 2, `approve` failed at the model: "the request of LoadModel has 4292 bytes; the limit is 4096".
- **Cause:** Each order of a proposal carried the digests of all its steps. So the chain also grew with their square, to 32 MB for 1,000 promotions, and the client read and replayed it before each step.
- **Fix:** Above 128 steps, only the first order lists them, and the others name the proposal by its id. `LoadModel` takes as much as a proposal. The client reads the chain only at the start and after a failure, and the indexes of the export once.
- **Not taken:** A Merkle root of the steps needs a second kind of proposal in every file and message. Several short proposals would let a restore be approved in part.
- **Test:** `restores::two_sites_restore_many_promotions_from_a_salvage_and_an_export`, `abbreviated_proposal_authorizes_only_the_next_step_of_the_whole_one`.
- **Cost:** Release 0.5 cannot verify a chain with such a proposal, so the auditors and operators of that cluster must upgrade. No encoding changes.
