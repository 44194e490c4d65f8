# Simulated banks that leave the cores to the service

## Problem

On one machine with 32 cores, three of six runs of the real round were invalid. Its 3,000 proofs take 0.7 s each, which is 66 s of all cores in a round of 90 s, so proving ran into the burst.
After the deadline, 3,000 banks each decoded the step and hashed the model. On four cores, no workload reached a steady rate at 2,000,000 parameters.

## Options

| Option | Result |
|---|---|
| Prove before the round opens | Impossible: the transcript starts with the round's model hash |
| A longer round | Works, but each run then takes minutes, and the round's idle time dominates the CPU per update |
| One proof for many banks | The transcript has the bank, and the masks come from its seeds |
| Updates that differ little from a shared one | Row commitments are linear, so they could be cached. The lookup, a third of the time, has fresh challenges and gains nothing. Not built |
| **Updates with few distinct rows** | Equal rows have equal commitments before blinding, equal subtrees and equal Gram entries. Their sumcheck weights add up |

A `repeating` update repeats six rows. The witness stores each distinct row once, behind a map from the rows of the leaf matrix. The real prover uses the identity map, because its time must not show which rows are equal.
A test checks that both give the same bytes from the same randomness, so the service cannot tell them apart.

The banks of one process also share each server step: all download it, and the first applies it. The others wait for that result, so each still has the latency of one step.

## Figures

All are from four virtual cores of a machine whose other 28 were busy, where the same code took up to twice as long from one minute to the next.

| CPU, ms | |
|---|--:|
| One ordinary proof, alone | 650 to 990 |
| A whole bank with a `repeating` update: the first model, proof, files, TLS and the step; six runs of 120 banks | 137 to 175 |

At 150 ms, 3,000 banks take 14 s of 32 cores, mostly before the burst. **`real_round_local.toml` has not been run on 32 cores.**

Of what remains, the largest parts are the point additions of the eight distinct rows and the multiplicities, the commitment to the opening's mask, and the hashes of the saved submission.

## Saturation

A run can keep its schedule and still measure the machine. The report now compares the time for which the nodes' threads waited for a core with the time for which they ran. In most runs on four cores, they waited
1.3 to 15 times as long as they ran. It is a flag and not an invalid run, since the tests must pass on two cores, and check no latency.

## Failures

- The first `few_cores.toml` offered 20 updates per second. That needs all four cores when the machine is busy, and the run was invalid.
- The sum of `repeating` updates is periodic. The step's code does not exploit that, but the checker cannot see a range that is shifted by whole periods. The other kinds remain for correctness.
