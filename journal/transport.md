# Transport

## Problem

Up to 30,000 banks hold mostly idle connections, then thousands of them upload 8 MB within seconds, to
servers that must stay under 2 GB. Service nodes make thousands of concurrent calls on one connection,
cancel many, and must notice a dead peer quickly.

## Figures

`cargo bench -p proofgate-transport`: one client thread and one server thread in two processes, on
loopback, on a 32-core AMD EPYC shared with other jobs. Each cell is the range of three runs.

| Measurement | Result | Per CPU second of the server |
|---|---|---|
| Calls of 100 bytes, 256 concurrent | 126,000-148,000/s | 165,000-183,000 |
| Calls of 100 bytes, one at a time | 7,200-7,900/s | 16,400-18,600 |
| Handshakes (X25519MLKEM768, Ed25519, mutual) | 1,900-2,600/s | 2,500-2,800 |
| 8 MB uploads from a node | 1,680-1,730 MB/s | 1,920-2,060 MB |
| 8 MB uploads from banks | 1,200-1,440 MB/s | 1,400-1,590 MB |
| 8 MB in the request of a call | 610-635 MB/s | 820-825 MB |
| One 8 MB upload at an 80 ms round trip, node | 46-47 MB/s | |
| The same, bank | 26-29 MB/s | |
| Server memory for an idle connection (3,000 open) | 30 KiB | |
| Server memory for an unread bank upload (3,000 open) | 164-167 KiB | |
| Identities issued and loaded, one thread | 2,200-2,800/s | |

The 80 ms path is a relay in user space, so it shows the HTTP/2 windows but not TCP slow start. Memory
is resident size, without kernel socket buffers.

## Encoding: postcard, not protobuf

Updates, receipts and certificates are signed and hashed, so each value needs one byte string. Protobuf
does not promise that: field order and unknown fields depend on the encoder. We would have needed a
second encoding for signatures, and a conversion for every type. With postcard the Rust type is the
schema, and signing, storage and the wire use the same function. Its decoder accepts overlong integers,
so a signature must cover the output of the encoder, or the received bytes themselves.

The cost: no generated clients for other languages, and no optional fields. A changed message needs a new
RPC path. Python uses the Rust client. That cost was too high, and [protobuf replaced it](wire-format.md) for everything but signed statements.

## Stack: h2 directly, not tonic on hyper

The plan was tonic's `client::Grpc` and `server::Grpc` with a postcard codec. Their source showed three
obstacles:

- tonic's decoder turns a cancelled request stream into a clean end, so a handler cannot tell a complete
  upload from an abandoned one.
- hyper's keepalive waits for the pong even while data arrives, and a pong can queue behind bulk data.
- hyper owns the request loop of a connection, so a server cannot pause one bank.

The crate therefore writes the five-byte gRPC prefix itself on h2, the library beneath both, and takes
`Status` and its headers from tonic. Commit 692ef3d holds a benchmark of tonic with the same windows and
certificates. Three alternating runs, earlier than those above:

| | tonic on hyper | h2 directly |
|---|---|---|
| Calls/s, 256 concurrent | 58,461, 67,413, 86,177 | 155,657, 96,638, 143,376 |
| Calls/s, one at a time | 7,572, 6,600, 6,853 | 8,013, 8,066, 9,919 |
| MB/s in 8 MB calls | 310, 311, 331 | 440, 621, 704 |
| MB/s in 8 MB uploads | 1,535, 1,524, 2,066 | 1,461, 1,836, 2,012 |

Wrong guess: avoiding the copy of each chunk at the sender would speed up uploads. The difference is
within the noise.

## Unread uploads

A receive window is also the memory that an unread stream can occupy. The first two rows are arithmetic.

| Option | 8 MB at 80 ms | 3,000 unread uploads |
|---|---|---|
| 4 MiB window | at least 0.16 s | 12 GiB |
| 256 KiB window | at least 2.4 s | 750 MiB |
| 4 MiB window; the client waits for the response headers after 128 KiB | 0.28-0.31 s | 490 MiB |

We chose the last. The server sends the headers when the handler first reads, like HTTP's
`100 Continue`, and refuses a client that does not wait. An unread upload occupies none of the connection
window, so it blocks no other call. A larger upload pays one more round trip. Between nodes, 64 unread
uploads on a connection may send 1 MiB each, and the others send nothing.

Growing the connection window on the first read was rejected on paper: HTTP/2 cannot take back a window
that it has advertised, so one accepted upload would lift the bound.

## A bank that resends without pause

One connection with 64 concurrent resend loops:

| | Calls/s | Server cores |
|---|---|---|
| Refuse at once, without spawning a task | 86,415 (one run) | 0.99 |
| The same, then pause that connection for 5 ms | 317-320 | 0.04-0.05 |

Cheap refusals alone gain nothing, because the bank sends faster. The pause also delays the bank's other
calls on that connection, by at most 64 streams x 5 ms under the default limits.

Not solved: a client that reconnects in a loop costs 0.4 ms for each handshake, and is identified only
at the end of it. Pending handshakes are limited to 4,096; at that limit, those older than 2 s are closed.
With 4,500 stalled sockets open, a bank's call took 1.7 s.

## Dead peers

Any received byte counts as life. After a short silence a connection is retired: new calls open another,
and calls in progress continue. After a long silence it closes. Retiring loses nothing, so it can be early.

| Client | Pings | Retired after | Closed after |
|---|---|---|---|
| Node | always | 1 s | 4 s |
| Bank, operator | during a call | 6 s, or a call that times out in silence | 16 s |

A pending TCP connect is duplicated every second, because the kernel's SYN backoff would delay recovery.

Time from the end of a partition to the first successful call, with a 200 ms call timeout and a proxy that
never resumes the old connections. One run each:

| Partition | Node, retired after 2 s (first try) | Node, retired after 1 s | Bank |
|---|---|---|---|
| 0.5 s | 2.12 s | 0.91 s | 0.70 s |
| 2.5 s | 0.12 s | 0.92 s | 0.71 s |
| 6.3 s | 0.32 s | 0.12 s | 0.91 s |

## Certificates

The principal is a DNS name under `proofgate.invalid`, so the standard name check of rustls authenticates
a server at any address, with no custom verifier. The authority rebuilds each certificate from the
requested names and key alone. Each new connection rereads the two certificate files and rebuilds its TLS
configuration if their bytes have changed, which needs no file watcher. Session resumption is off, and a
server closes a connection when the client's certificate expires.
