# Keys in PKCS#11 tokens

**Problem.** With approvals, an admin's key is what a site must protect most, and the authority's key admits strangers. Both were files. A bank's security office expects them in a hardware security module.

**Design.** `identity.key` or `ca.key` may hold an RFC 7512 URI instead of PEM. `PrivateKey` has the two cases, and implements the signing traits of rustls, rcgen and `signature`, so nothing above it knows the difference.
Signing can now fail, so orders, approvals, evictions and exports use `Signed::try_sign`. Each signature from a token is verified before it is used, and opening a key signs once: a public key object that does not belong
to the private one then fails at once, and not in a TLS handshake.

| Option | Why not |
|---|---|
| The URI in the client's configuration | `identity`, `ca` and `setup` read no configuration, and the identity directory would no longer describe the identity |
| A file key for TLS, and the token for orders only | Two keys to pin per operator, and the file key alone could read and pause |
| `pin-value` in the URI | It would be in the shell's history, the process list and the key file |
| Ignoring unknown attributes, as some libraries do | A mistyped `token` could select a key in another token |
| Tokens for nodes and banks | Coordinators derive a secret from their key, and sign thousands of times in a burst |

**Tested** with SoftHSM 2.6.1 only, in `tests/operations/tokens.rs`. No hardware token has been tried. Vendors differ in whether `CKA_EC_POINT` is wrapped in a DER string; both forms are read, and only the wrapped one was seen.
