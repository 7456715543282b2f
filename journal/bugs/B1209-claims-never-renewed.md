# B1209. A node stayed behind for good, because what it believed of a peer was out of date

## How it showed

Reports `net/02`, `net/03` and `net/05`. Found by a tester (a model) of the network. All break promise 5.

- A node stayed below a block that its peer had repaired.
- One that returned after its peers had pruned was sent to nodes that no longer had the block, and never to the archive.
- One could hardly fetch a state from a peer with 30 others, as it always lacked the latest certificate.

## Cause

A node at the tip sends no status, and was polled only if headers stood still or it refused something. Certificates go to a few random peers each second, while chunks are cut at the very latest.

## Fix

Whoever depends on a claim renews it. A node that is stuck polls its peers in turn while none claims what it needs. One that is asked for the holders of an old block that it lacks itself polls the peers whose claims are over 15 s old. A stuck node takes an archive first in every other search, which also works with old or lying peers.
A server sends its certificate ahead of a chunk that needs it. The asker gives that a moment to be checked, and polls a server that has sent none.

At first a node polled whenever something was unclaimed, however briefly. Together with B1321, that held the node of `TestANodeKeepsAdvancingWhileLeechesThatStayFillItsOnlyPeersUplink` at one block for 30 s (simulated). How was not traced.

## Tests

The four tests of `internal/sync/fetch/claims_test.go`.

## Cost

Searches for old blocks can make a node exchange a status with each peer every 15 s, or less often on a thin link.
