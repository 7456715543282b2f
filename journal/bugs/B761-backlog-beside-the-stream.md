# B761. A node was held in a relay that left no room for its backlog

## How it showed

Found by a trace of the random worlds (`d759740e:results/worlds.md`) 770067, 770071 and 770097, in simulation. The fix of [B40](B40-runs-of-large-blocks.md) had brought it.

In 770071 a chain of 6.3 Mbit/s takes 7.5 in chunks, and 35 nodes have 9.55. One that lacked a few old blocks fetched them at 0.5 Mbit/s, and its head stood still for half a minute while most of its peers were at the tip.

## Cause

- With large blocks among thin uplinks, a late node stayed in the relay for a minute. That is right when all are late, and wrong when its own downlink is the limit, since chunks go before answers.
- A node whose link was too thin for the stream stayed out. But one high estimate let it in, and then the test no longer applied.
- The rule that fetching gains nothing (`standstill.go`) counted the time in the relay as time spent fetching, and took a node that filled its link for one that stood still. Either sent it back with its backlog, for four minutes.

## Fix

The rule for large blocks holds only while the stream fits the downlink. It does not hold if a quarter of the peers are at the tip, and the blocks that the relay is not delivering would take over 5 s beside the stream (`fetch/large.go`).
The ordinary rules then decide. Fetching is not found fruitless while it takes half of the downlink, and is judged from when the node left.

## Tests

`large_test.go` in `fetch`, and `cold-backlog` in `lab/steady`. The two changes to `standstill.go` have no test of their own.

## Cost

Liars that are a quarter of a node's peers can claim to be at the tip, and so take it out of the relay while it has seconds of blocks to fetch. That is where it would have been before B40, and it returns when that backlog is nearly fetched.
They cannot do so while the relay delivers, however late.

## Review

Someone who did not write the fix read it at `5635544c`, and saw the two tests of leaving fail when their rules are taken out. No older test was changed.
By reading, false claims to be at the tip act only while the node has a backlog that the relay is not delivering, as the cost says. No attack was run, and the changes to `standstill.go` are still untested.
