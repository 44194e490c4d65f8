# Certificate files and expiry

## Files

`operator enroll` succeeded after skipping the second certificate of a file, and any file of a directory that did not end in `.crt`. A bank that is left out finds out only when it is refused.

| Option for a directory | Verdict |
|---|---|
| A longer list of extensions | Still skips `bank-8.crt.txt` and subdirectories in silence |
| Enroll every file that holds a certificate | Would enroll `bank-8.crt.revoked`, which somebody renamed to keep it out |
| **Read the known extensions, and fail if any other file holds a certificate** | Chosen |

The `pem` crate replaced the parser of rustls, because it finds sections anywhere, as after `cat` of files without a final newline. It stops without an error at a
truncated section, so the BEGIN and END lines are counted. A wrong guess: any DER file could be labelled with the kind that the caller expects. Two concatenated DER certificates then
passed for a private key, and were skipped; the test found it.

Of 11 ways to save a certificate, ten give the same result as the clean file, and the empty file is refused. Of 25 ways to save a settings file, 18 give the same result, one omits a key
on purpose, and six are not valid settings and are refused, five of them with their line.

## Expiry

TLS libraries do not check the validity of a root, so an expired authority kept working. Expired roots are now left out of the trust store, also in a running process, and no certificate
outlasts its issuer.

The roster holds keys, not certificates, so the operator cannot know when a bank's certificate expires. Storing the expiry in the roster would go stale with each renewal, which needs no operation.
Nodes see the certificate in every handshake, so they raise the alarm for the banks that connect to them.

## Renewal

A renewal took a request from each of 3,000 banks and a certificate back, every year.

| Option | Verdict |
|---|---|
| An online authority, as with ACME or EST | Puts the authority's key on a server, and one site would run it |
| Certificates in the operators' chain | 2 MB a year in every audit bundle, for data that verifies by itself |
| The authority signs every pinned key | An operator pins its site's nodes alone, so it could have any key certified |
| **The authority signs the valid certificates that coordinators have seen; coordinators hold the results** | Chosen. The authority stays offline, and trusts only its own earlier signature. An owner trusts only its own `ca.crt` |

A bank asks only the coordinator that has just answered it, which asks the others. Asking all four itself would cost three TLS handshakes per command for a third of each year, and many of those commands run in the deadline's burst.

A node's connections outlive its certificate, so a handshake does not show that it has renewed. The request therefore carries the installed certificate, and is repeated after an installation.

What the coordinators have seen is not stored. An admin who has not connected since they started is listed as unknown.

For 3,000 banks, in one run of a test build on three busy cores, `ca renew` took 0.9 s, `publish-certificates` 0.7 s, and `operator certificates` 0.5 s afterwards.
