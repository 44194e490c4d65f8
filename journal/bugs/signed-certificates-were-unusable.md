# `ca sign` wrote unusable certificates

- **Found by:** a model tester.
- **Cause:** rcgen keeps a name as a map, so an authority named `DC=example, DC=bank, CN=...`, as Active Directory names them, or one with two `OU`s, lost an attribute in the issuer field. Verifiers compare bytes. A name with a multi-valued attribute was refused as unparsable.
  Name constraints that exclude `proofgate.invalid` also gave certificates that nobody accepts.
- **Fix:** The issuer field is the bytes of the authority's subject. Every certificate is then verified, as a peer would, before it is returned. Verification alone would only have turned real authorities away.
  An intermediate was at first its own trust anchor, so a root that had expired or excluded the name went unnoticed until `identity install`. The authority now follows its issuers through `ca.crt`. A root that is not in that file cannot be checked.
  A certificate of X.509 version 1 has no extensions, and was at first exempt from the check for `CA:TRUE`, so any such certificate passed as a root. It is now refused, and its owner must issue it again as version 3, with the same key and name.
- **Tests:** `chains::an_authority_of_any_name_signs_usable_certificates`, `chains::a_root_of_version_1_signs_nothing`, `chains::an_intermediate_signs_nothing_that_outlasts_its_root` and `chains::an_authority_signs_nothing_that_its_name_constraints_exclude`.
