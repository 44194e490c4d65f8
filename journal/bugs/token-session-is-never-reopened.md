# A process never signed again after its token had closed the session

- **Found by:** a model that reviewed the use of libraries.
- **How it showed:** `archive --follow` logged "cannot sign" about 1,400 times in 45 s, and neither archived nor exited.
- **Cause:** The key kept one session for the life of the process.
- **Fix:** A failed signature opens another session, and compares the public key. A refused PIN is never sent again.
- **Test:** `tokens::key_signs_again_after_its_session_is_closed`.
- **Cost:** None.
