# B1880. One full block behind a thin publisher held every node back for nearly a minute

**Partly open.** A block or a run that takes over 20 s to leave a thin publisher, or over 8 s without UDP, can keep all nodes behind for a minute or two.

Kind: behind. Promise: 5: P42.

It is fixed for a block that leaves the publisher within about 20 s, which for a full one takes about 500 kbit/s. A block or a run that takes longer still holds all nodes back for three to five times as long as one copy would.
So does one of over 8 s, by more, if none of the publisher's peers has UDP. They then recover by themselves. Give the publisher an uplink that sends its largest run of blocks in a few seconds.

## How it showed

Report `t-store/04`. Found by a tester (a model) of the stores and the relay, on real processes. A quiet chain's publisher had 1 Mbit/s, and signed one block of 1 MB, which needs 8.5 s to leave.
All twelve nodes got it after 51 to 59 s, and refused queries meanwhile. That breaks P42. `3a3940b7` does the same.

## Cause

The transport gave up every pushed message after 8 s, on the belief that its block had been fetched by then. In a simulated trace, all nodes held three of the block's four segments when the publisher dropped most of the fourth.
Each then asked it for the whole block. About four answers shared its uplink, so none ended for half a minute.

## Fix

The first copy of a chunk, which a publisher deals to a root, is kept for 4 s beyond the time that the backlog ahead of it needs, and for 8 to 20 s in all (`grace` in `datagram/send.go`). That holds only while the backlog is within 4 MiB.

These are the worst lags in seconds. The simulated ones are of seeds 1 to 3, or 1 to 6 in the second row.

| Publisher, and what it signs | Before | After |
|---|---|---|
| 1 Mbit/s, one block; the tester's script, on real processes and busy cores | 45 | 13 and 15 |
| The same, simulated | 38 to 43 | 10 to 12 |
| 600 kbit/s, one block | 48 to 60 | 16 to 17 |
| 350 kbit/s, one block | 114 to 156 | 98 to 131 |
| 1 Mbit/s, four blocks in a row | 114 to 157 | 89 to 126 |
| 1 Mbit/s, one block, and no peer has UDP; not traced | 68 | 69 |

Tried first, and dropped: a publisher with over 2 s of answers waiting began no second one. That gave 35 to 52 s. `Link.BulkBacklog` leaves out the answers that their own windows hold back, so it often reads zero, and another answer then begins.
Counting those too would let one slow reader shut out the rest. Left to try: fetching only the missing segments of a block.

## Tests

`steady.TestAThinPublisherSendsAFullBlockOnce` was seen to fail without the fix. `datagram.TestOnlyFirstCopiesInASmallBacklogAreKeptLonger` holds its bounds.
`steady.TestAVeryThinPublisherSendsAFullBlockOnce` has 350 kbit/s, and is expected to fail.

## Cost

A root that takes nothing can pin a publisher's segments for 20 s in place of 8, while its uplink is believed to be under about 8 Mbit/s and at most 4 MiB wait.
Of the hundred random worlds from seed 8400000, the 17 whose publishers have at most 16 Mbit/s were run again, and all scored exactly as before.
