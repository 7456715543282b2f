# B5204. Plain clients and provoked replies took the uplink from new blocks

**Fixed.**

## How it showed

Three reports, found by a model, as a tester, on real processes. Each stopped or held up the whole network from the sequencer's node.

| Report | What one host did | Before | After |
|---|---|---|---|
| `net/03` | asked a capped node for old blocks, over plain streams | lag of 32 to 45 s | 0.6 s |
| `net/04` | the same on 16 connections, with no cap | 13 to 30 s | 0.4 s |
| `net/07` | sent 3,200 small requests a second to a cap of 200 kB/s | 440 kB/s sent, 0 of 20 blocks | 141 kB/s, 20 of 20 |

## Cause

Answers to a peer that has not sent `Upgrade` went straight to its stream, round the order that puts chunks first. Replies to control messages never wait for the cap, and were charged to nobody.

## Fix

A stream of answers waits for its turn at the uplink for each 16 KiB, in the same queue as other history (`datagram/plain.go`). It counts in `BulkBacklog`.
Under a cap, what a peer's control messages provoke is charged to that peer, which is read no faster than its share allows (`p2p/upload.go`). All peers together get a fifth of the cap.

A stream gives no reports, so it cannot correct an estimate that is too low. Without a cap it therefore waits only once the uplink has been found full, and while the node sends datagrams to others.

Not changed, and not shown to do harm: chunks for a plain subscriber may still overdraw a cap by a second, the server keeps its own pace under a cap, and replies to control messages that come in datagrams are not charged.

## Tests

`p2p.TestAnswersOnPlainStreamsWaitForTheCap`, `p2p.TestRepliesThatAPeerProvokesTakeASmallShareOfTheCap` and `datagram.TestAnswersOnPlainStreamsKeepToAMeasuredUplinkAndWaitForChunks` were seen to fail without the fix.

## Cost

A plain client gets only what chunks leave of the uplink's estimate, and each 16 KiB for it takes a turn of the machine.
