# A download counted as finished once it was buffered

**Found by:** a model tester, in the [fix for a slow delivery](slow-delivery-refuses-banks.md).

**Symptom:** 12 of 14 banks needed 20 s for a model of 400 KB on a shared link. They were `late`, without an extension.

**Cause:** A node listed a download until its last chunk was queued. HTTP/2 and the socket then still held over 512 KiB.

**Fix:** The connection keeps the entry until TCP has acknowledged the bytes that its socket had taken when the download ended. A ping behind them causes the check.

**Test:** `guard_is_kept_until_the_peer_has_acknowledged_the_written_bytes` in `crates/proofgate-transport/src/keepalive.rs`. It does not cover the call from the responder.

**Cost:** One ping per download. A proxy that terminates TCP still hides the bytes in its own buffers.

**Open:** In one run of the same case with the fix, the round of 16 s was extended by the permitted 16 s and raised the alarm, but 10 of the 14 banks were still `late`. Why their downloads took so long was not examined.

By a model's reading, up to 64 KiB in the buffer of TLS are not awaited. A bank that stops reading stays listed until its connection closes. Without `tcpi_bytes_acked`, the entry stays and every pong causes another ping.
