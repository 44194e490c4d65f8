# The noise came from a generator that OpenDP calls non-secure

**Found by:** the model that wrote the queries, by reading.

**Symptom:** None was observed. The generator was ChaCha20, seeded by the operating system, in a release of `rand` that gets no fixes.

**Cause:** OpenDP's secure generator is OpenSSL's, which `deny.toml` banned.

**Fix:** The feature `use-openssl`. `deny.toml` allows OpenSSL for OpenDP alone.

**Cost:** [slower samples and builds](../queries.md#the-library). OpenDP pins OpenSSL 3.3.1.

**Test:** none tells two good generators apart. `half_of_min_participants_add_the_whole_noise` measures the noise.
