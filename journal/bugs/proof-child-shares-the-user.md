# The child that parses proofs could trace or kill its coordinator

- **Found by** a reading of the journal.
- **Symptom.** None was seen. It has the coordinator's user, and was restricted only by a limit of zero open files.
- **Cause.** Changing the user needs root, which a coordinator must not have.
- **Fix.** On Linux, a seccomp filter leaves it the system calls for its pipes, its memory and its threads.
- **Test.** `a_fallback_verifier_decides_rounds_without_the_right_to_open_a_file`.
- **Ruled out.** `Projector::new` runs in the coordinator, but only checks lengths and version bytes, and copies arrays of fixed lengths into a hash.
- **Cost.** Not measured.
