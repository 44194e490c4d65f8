# Commands crashed with a PKCS#11 module that runs a thread

- **Found by:** a model that reviewed the use of libraries.
- **How it showed:** `ca create --key` and `identity request --key` ended with SIGSEGV.
- **Cause:** Dropping a key unloaded the module under its thread.
- **Fix:** A module stays loaded until the process ends.
- **Test:** `tokens::module_that_runs_a_thread_stays_loaded`.
- **Cost:** None.
