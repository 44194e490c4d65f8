# A restore of more than 113 steps could not be applied

- **Found by:** a model tester.
- **How it showed:** Under a threshold of 2, `approve` failed at the model: "the request of LoadModel has 4292 bytes; the limit is 4096".
- **Cause:** Each order of a proposal carried the digests of all its steps. So the chain also grew with their square, to 32 MB for 1,000 promotions, and the client read and replayed it before each step.
- **Fix:** Above 128 steps, only the first order lists them, and the others name the proposal by its id. `LoadModel` takes as much as a proposal. The client reads the chain only at the start and after a failure, and the indexes of the export once.
- **Not taken:** A Merkle root of the steps needs a second kind of proposal in every file and message. Several short proposals would let a restore be approved in part.
- **Test:** `restores::two_sites_restore_many_promotions_from_a_salvage_and_an_export`, `abbreviated_proposal_authorizes_only_the_next_step_of_the_whole_one`.
- **Cost:** Release 0.5 cannot verify a chain with such a proposal, so the operators and auditors of that cluster must upgrade, and its banks before they run `audit verify`. No encoding changes.
- **Measured:** 1,000 promotions under a threshold of 2 took 180 s from `propose` to the end of `approve`, once, with a test build on four cores that ran five other clusters.
- **Limit:** The coordinators store a proposal of 4 MiB, which about 38 tasks with 3,000 banks each exceed, by count. A larger one needs `propose --output`. That was not run.
