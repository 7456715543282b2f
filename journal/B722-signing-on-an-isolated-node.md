# B722. A running sequencer signed on an isolated node, and replaced a standby's blocks

## How it showed

Found by a tester of the clients, on real processes.

A signer was idle while its node was down and a standby confirmed two blocks. The node restarted, and heard its peer 6 s later.
Meanwhile the signer sealed three blocks with success, though the node said `isolated`. They won, and the standby's writes were gone.

## Cause

The sequencer looked at `isolated` only if one of its own calls had met an outage, and then for 10 s only. It cannot see a restart or a cut between two calls.

## Fix

The node keeps track, and the sequencer has one rule: **it signs nothing, and hands over nothing, on a node that is `isolated` or `settling`.** A call waits up to 15 s, and then fails with `ErrNodeBehind`.

- A node that knows of other nodes is `settling` while it is isolated or has had no byte from any peer for 10 s, and for 5 s after either.
  The silence covers a cut that connections outlive, and a process that was frozen.
- One honest peer is enough, so liars that come, go or keep mute cannot stop the signing. After 7 s of silence the node asks all of its peers, so that the honest one is among them.
- A node with no honest peer cannot tell a stranger that has left from a network that has gone on. `AllowIsolated` signs on it, and keeps every other check.
  [The guide](../docs/launching.md) uses it for a new chain's first node. A node that knows of no other needs nothing, and the devnet has `AllowRivals`.

A node cannot notice a cut at once. A signer that was not stopped can sign for 10 s after one, and a standby that starts within that time is a second signer at once, as in [B02](B02-sequencer-signs-rivals.md).
So is one that starts while the first is frozen between its check and its submission. Liars that surround a node can still keep it from hearing of a standby.

## Tests

In `sequencer/contact_test.go`, with a stand-in node but for `TestASignerThatMissedItsNodesRestartKeepsAStandbysBlock` (a long test), and `node.TestEveryBreakInHearingIsFollowedByAWait`.

The tester's case failed before and passes now, on real processes. So do these, each run once by hand:

| Case | Result |
|---|---|
| The only pin is frozen | `settling` after about 10 s, and `Seal` refuses. It succeeds 5.4 s after the thaw |
| Seven pins of eight are frozen for 45 s | never `settling` |
| An idle chain, for 60 s | never `settling` |
| The signer's node is frozen for 12 s while a standby signs | `Seal` refuses |

**Two existing tests were altered,** since they demanded that a sequencer sign on an isolated node after 10 s, against P68.
`TestANodeThatStaysWithoutPeersDelaysOneBlockOnly` is now `…DelaysNoBlockIfThatIsAllowed`. In `TestTheWaitForAPeerIsBoundedThoughEachCallEndsSooner` the node now finds a peer after 10 s.

## Cost

The chain pauses for 5 s more whenever the signer's node restarts or regains its first peer, and stands still while it has none, until an operator sets `AllowIsolated`.
`tessel_status` has one more field. A real node that hears nothing for 7 s sends each peer a status, at most once in 6 s; simulated ones do not.
