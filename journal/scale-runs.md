# The first runs at scale

## The questions

One machine has shown how [the costs of a roster](large-rosters.md) and [of a model](large-models.md) grow. It cannot offer the rates: 2 GB/s from 12,000 banks, or 4.9 GB/s from 3,000 banks with 20,000,000 parameters.

1. Does `many_banks.toml` end within 5 s on four 8-core coordinators and 28 4-core machines, and within 5 s more when the leader's site is lost? If not, which resource limits it?
2. The same for `large_model.toml` on 56 4-core machines, against 1.2 times the floor.

Each cluster has the service machines of its target, and as few machines for banks as can send its traffic.
