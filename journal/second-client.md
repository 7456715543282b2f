# Is the specification enough?

We claim that another client can be written from `docs/protocol/`. Its authors cannot judge that, because they know the code. So
[`clients/js`](../clients/js) was written without opening any Go source: from the specification, the RPC's documentation and `--help`.
Where those fell short, the answer came from probing a three-node devnet on loopback (one machine, the commits just before dab4c1a).

## What held

Every format was right the first time: block 0, headers, certificates, bodies, diffs, the state root, snapshot chunks, the erasure code and its
Merkle tree. So were the transport, the three lanes and the hello: the first run joined, and no vector needed a second try.
The gaps were all in behaviour at the edges.

## What did not

| The specification | Found by experiment | Fixed in |
|---|---|---|
| **Wrong:** "the pages above give" each kind's greatest length | None did, and one byte too many earns a ban. All 26 were found by padding each message with an unknown field and bisecting; the lists' counts, by trying the limit and one more | README.md, Frames |
| **Wrong:** `GetHeaders` answers from "the chain that ends in `tip`" | With a tip at height 5, 50 headers from height 3 gave 30, up to the node's head. `tip` may also be left out | sync.md, Headers |
| **Misleading:** a client needs only `Announce`, then `GetPayloads` | Asked on hearing the announcement, nodes refused 32 of 120 requests as *not held*, and answered the rest within 173 ms. Waiting for `Have` with *done* does not prevent it. An archive can also refuse as *shared*, unless `insist` is set | sync.md, opening |
| **Ambiguous:** "fields come in rising order" | It is a requirement, and breaking it gives no error: the late field is taken as absent. A `GetHeaders` with `id` last was refused under id 0. Of a repeated scalar the first counts, where protobuf takes the last | README.md, Frames |
| **Silent:** a fixed-length field written with no bytes | A ban, though protobuf treats it as absent. So is an `Announce` without a header, a `Finality` without a certificate, or a `Chunk` without proof or data | README.md, Frames |
| **Silent:** pulling a chunk twice | No reply at all, not even `Decline`. An unknown or forgotten block is declined | relay.md |
| **Silent:** how a dialler knows that it is in, and what it must send | The listener's `Status` shows it. Three fields of `Hello` are enough, and a `Status` may be empty. Announcements come unasked | peers.md, sync.md, relay.md |
| **Silent:** the node asks its caller for addresses | It does so within a second, and keeps a caller that does not answer | peers.md |
| **Silent:** requests for nothing, for block 0, or with a malformed prefix | Refused as *not held*, with no ban | sync.md, Requests |
| **Ambiguous:** `min_height` above finality | Served though not final, and refused above the head | sync.md, Snapshots |

A wrong guess: that an empty message of any kind would decode, since zero fields may be left out. The test of the length limits was built on that,
got itself banned, and so found the four required fields.

## Keeping it true

The client reads `tessel.proto`, `vectors.json` and the table of lengths from `docs/protocol/` as it runs, so it has no copy that could drift.
Its test sends a real node each message but `Goodbye` at its published greatest length. It does not check that one byte more is refused, since a few bans shut out the whole host.

## Not shown

The client only dials, over TCP. Nobody has yet written these from the specification: QUIC, detours, accepting connections, dial-back, affinity,
stripe subscriptions, rebuilding a block from parity chunks, serving, and joining snapshot chunks into a whole state.
