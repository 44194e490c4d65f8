# Two local clusters can choose the same port

- **Found by** a model, in the check of release 0.5.
- **Symptom.** `cluster up` failed with "port N is in use" while another local cluster ran. Two clusters of 17 ports each share one of the 4,768 with a probability of 6%.
- **Cause.** A port is reserved by a socket, which ends with `init`, and with each `cluster up`.
- **Failed attempt.** A symbolic link per port in `proofgate-ports/` of the temporary directory pointed to its cluster, and later clusters skipped that port. Six clusters then shared none. It was reverted, since `demo` must leave no file behind, and two tests failed on the links.
- **Rejected.** New ports at each start, since every bank's `consortium.toml` has the addresses. A loopback address per cluster, since scripts and proxies expect 127.0.0.1.
- **Open.** `cluster up` names the port. Clusters that outlive their process could keep such links, and temporary ones need none.
