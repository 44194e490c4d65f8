# Two local clusters chose the same port

- **Found by** a model, in the check of release 0.5.
- **Symptom.** `cluster up` failed with "port N is in use" while another local cluster ran. Two clusters of 17 ports each share one of the 4,768 with a probability of 6%.
- **Cause.** A port is reserved by a socket, which ends with `init`, and with each `cluster up`.
- **Fix.** Each chosen port gets a symbolic link in `proofgate-ports/` of the temporary directory, which points to its cluster. A port is skipped while that cluster's directory exists, unless 500 draws find no other.
- **Rejected.** New ports at each start, since every bank's `consortium.toml` has the addresses. A loopback address per cluster, since scripts and proxies expect 127.0.0.1.
- **Test.** `ports::clusters_that_are_not_running_share_no_port`.
- **What remains.** A moved cluster, one of another `TMPDIR` or of a user who cannot write to that directory, and any other program can still take a port. `cluster up` then names it.
