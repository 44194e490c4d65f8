# Behind a proxy, an early outage can cost a slow bank its round

**Open.** Found by a model tester. A bank sent 4.6 MB through squid, in front of a slow uplink that was cut from the first 300 KB until 0.3 s before the deadline.
It got `body_missing` in 1 of 32 rounds at 4 Mbit/s and in 4 of 28 at 3.3 Mbit/s, on an overloaded machine. Without the proxy, it did in none of 24.

**Likely cause, not confirmed.** The refused uploads put 7.5 to 9.2 MB on the uplink, and direct ones 5.4 MB at most. A proxy takes megabytes into its socket buffer, and still sends those of a tunnel that the bank has
closed, beside the resumed upload.

**Not tried.** A bank behind a proxy could limit its unconfirmed bytes. Statuses arrive only every 250 ms, so a limit that helps here would slow fast links, unless it follows the measured rate.

**Test.** `bank_paths::known_issue_outage_leaves_no_more_bytes_in_a_proxy_*` shows only the likely cause: at the outage, a proxy with a buffer of 4 MiB held 3.7 MB, and a resumption allows for 2 MB.
The refusal itself has no test, since most rounds pass.
