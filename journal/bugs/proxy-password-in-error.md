# A syntax error on the `proxy` line printed the password

**Found by:** a model tester.

**Symptom:** With a colon for `=`, and a password that contains `=`, every error showed it.

**Cause:** Everything before the first `=` was printed as the key.

**Fix:** It is printed only if it has the characters of a key.

**Test:** `config::a_syntax_error_shows_no_password` in the client's tests.

**Cost:** Not measured.
