# The bad day on eight machines

## The question

With release 0.4, `bad_day.toml` took 61 to 98 s on eight 4-core machines with disks of 125 MiB/s. Admission, bodies in memory and checked folds were all built on a few cores of one machine.

Do they remove that collapse, each by how much, and what is the next limit? One machine cannot say: the banks alone need 128 cores, and the suspects are the machines' own disks, links and first touch of memory.
The protocol should not be frozen before this is known. The smallest cluster that runs the workload is the eight service machines and sixteen 8-core machines for the banks.
