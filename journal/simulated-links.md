# Simulated links, and the floor

## Links

Links must be shaped below the client library, without privileges.

| Option | Verdict |
|---|---|
| Network namespaces with `netem` | Real TCP behavior, but needs root. Used only by `benches/download_links.py` |
| Limits inside the client's sockets | Not built: the library would know of them |
| **An HTTP CONNECT proxy per bank** | Chosen. The client already supports proxies, and all connections of one bank share its limit |

A proxy terminates TCP, so it shows neither slow start nor loss. On separate machines the network supplies the delay, and the proxy only the rate.

**A failure.** There, the first proxy read from its socket no faster than the link's rate. Linux sizes a receive window by what is read in a round trip, so the
window stayed far below the link's capacity, and downloads were slower than the link. The proxy now queues two round trips of data, as a router would.

## The floor

`bench floor` moves the same bytes on the same schedule over plain TCP. Its first version used default sockets, and took 6.2 s with banks 80 ms away. With the
service's socket options it took 4.75 s, one run each, so the floor now uses them: a floor that the service beats by setting an option is none.

It is not a strict bound. It assigns banks to servers in equal shares and does not [pace](delivery-pacing.md) them, so it suffers the same loss as the service did.
