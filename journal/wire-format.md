# The wire and log format

## Problem

Messages, log entries and snapshots were postcard ([transport.md](transport.md#encoding-postcard-not-protobuf)). Postcard has no field numbers, so one new field in one
message made two releases unable to talk, and the upgrade from 0.1 stops every node at four organizations and every bank. This release changes the wire anyway. It
should be the last that does so.

## Where protobuf ends

Signatures need one byte string per value, which protobuf does not promise. A signed statement therefore stays postcard, inside a `bytes` field. So does any type that
is part of one, such as a refusal or a mask claim: a field added to it would change a digest in any encoding. `RoundSettings` has both forms, canonical inside an order
and protobuf in the state.

The first plan covered only RPCs and log entries. That is not enough: a leader sends its snapshot to a follower of another release, and an eviction sends the whole
state through the operator. The replicated state is protobuf too.

## Conversions

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Use prost's types throughout | Every digest becomes `Bytes` of unchecked length, every nested message an `Option`, and every enum an `i32`, also in the state machine |
| Write each conversion | Two functions for each of 240 messages |
| A macro that lists each type's fields | A third list of every field, after the Rust type and the `.proto` file |
| Encode the Rust types directly, with prost's primitives | Fastest, but the parser would be ours |
| **Generate the conversions from the `.proto` files** | Chosen. The generator has about 400 lines, and four conversions are written out |

The generated code destructures each struct without `..` and matches each enum without a wildcard. In the first rebase it failed to compile on a setting that had been
added meanwhile, as intended.

## Unknown data

Protobuf's rule is to ignore unknown fields. That suits requests and responses. For replicated data there were three options:

| Option | Result |
|---|---|
| Ignore them | An older leader strips them from what it relays, and an older replica computes another state without notice |
| Keep each entry's bytes, and ignore the fields when applying | Relaying is lossless, but the states still diverge: a command has no purpose other than to change the state. The log would also hold each commitment twice |
| **Refuse them** | Chosen. A field that is not in use is not encoded, so releases mix until the operator turns a feature on |

Stopping the process at an unknown command was rejected too. A hostile leader could then stop every honest coordinator with one entry, which each would find again in
its log after a restart, and eviction needs them running. The follower refuses the append instead, so the entry is never stored.

prost does not report unknown fields. Comparing the encoded length with the received one would detect them, but could not name them. A generated table of field
numbers, and one pass over the bytes before prost decodes them, does both. The same pass bounds memory: prost allocates a whole struct for each empty element of two
bytes before any conversion can refuse it.

## Pitfalls

- prost omits a `double` that equals 0, so -0.0 comes back as 0.0. A metric's range is in the state and also in the next signed announcement, so a replica that
  restored a snapshot would have signed another digest. The range is a `repeated double`, which is always encoded. This was found by reading, and has a test.
- The decoder tests fed random bytes to each message type. Those would almost never form a protobuf message with valid statements inside. They now build samples from the `.proto`
  files with prost-reflect, independently of the generated code, and edit those.

## Size and CPU

`cargo bench -p proofgate-node --bench messages`, one thread, the fastest of 200 batches, on a loaded 32-core machine. Each cell is postcard, then protobuf.

| Message | Bytes | Encoding, µs | Decoding, µs |
|---|---|---|---|
| `GetRound` | 6, 9 | 0.03, 0.04 | 0.01, 0.09 |
| `Submit` with a small commitment | 597, 605 | 0.38, 0.46 | 0.46, 0.67 |
| A receipt | 268, 273 | 0.22, 0.30 | 0.22, 0.41 |
| AppendEntries without entries | 16, 34 | 0.07, 0.13 | 0.05, 0.44 |
| AppendEntries with 64 headers | 37,848, 38,526 | 14, 38 | 29, 45 |
| 64 submission ids | 2,115, 2,433 | 1.7, 8.1 | 1.8, 6.5 |
| A range of 4 MiB | 4,194,308, 4,194,309 | 130, 126 | 131, 0.08 |

Protobuf is slower for everything but bulk data, by less than 0.5 µs per small message and about 0.6 µs per replicated header. Lists of digests lose most, because
each digest is a separate allocation. Bulk data gains: postcard copied it out of the received buffer, and prost shares that buffer.
