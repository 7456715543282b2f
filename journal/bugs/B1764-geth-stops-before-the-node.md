# B1764. If geth stopped before the node, reads stayed refused though geth came back at the confirmed head

## How it showed

Report `t-engine/04` of the third search. Found by a tester (a model) of the Ethereum connectors, with a real geth. It is a needless refusal, against promise 3.

## Cause

Any failed step closed the gate, and only a live node opens it.

## Fix

A failed step leaves the gate alone if the node is live and still at the block that geth was given. Each read checks geth, as before.

If the node's head moves between the two stops, reads stay refused (`t-fixa/03`). That is the guide's case of a client that cannot follow: geth lacks the last head that the node confirmed.

## Tests

`TestWalletsGetTheLastHeadThoughGethHasStoppedBeforeTheNode` in `examples/ethereum`, which was seen to fail without the fix.

## Cost

None.
