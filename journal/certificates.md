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
