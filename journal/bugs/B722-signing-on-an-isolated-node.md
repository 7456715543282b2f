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
  [The guide](../../docs/launching.md) uses it for a new chain's first node. A node that knows of no other needs nothing until some node dials it, and the devnet has `AllowRivals`.

A node cannot notice a cut at once. A signer that was not stopped can sign for 10 s after one, or for as long as some peer is cut off with it. Those blocks are rivals of a standby's, however late that starts.
A standby is also a second signer, as in [B02](B02-sequencer-signs-rivals.md), if it starts while the first is frozen between its check and its submission. Liars that surround a node can still keep it from hearing of a standby.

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

## Review

A tester who did not write the fix tried it on real processes, at `c58e679e`.

The sequencer kept signing through restarts of its only pin (with a pause of about 6 s) and of each of two pins in turn (with none), on QUIC and on TCP.
So it did behind six thin links of 0.1 to 6 Mbit/s, five of them on TCP, and among 25 mute peers that came and went. A standby's blocks survived nine cuts from the only pin, of about 12 to 24 s.

In these cases confirmed blocks were replaced, though two signers never signed at once. None was fixed at the time of this review.

| Case | Runs |
|---|---|
| A node with no pin or bootstrap has only inbound peers, none of them in its address book, and is cut off. Once their connections end it takes itself for the first, and `settling` goes | 3 of 3 |
| A node's only pin came from `admin_addPeer`, and has never been reached. It is not `isolated` | 3 of 3 |
| The node is cut off together with one of its two pins. It is never `settling`, so a signer opens at once, and one that runs does not stop after 10 s | 5 of 5 |
| A signer signs for the 10 s after a cut, and a standby starts 46 s later | 2 of 2 |

With the default settings, one stranger that joins a lone node and leaves stops its sequencer, across restarts too. It did not before the fix, and does not with the guide's command line.

The two altered tests were wrong before, and are sound now. But the commit also overwrote `node/hearing_test.go`, and so deleted a test of [B08](B08-answers-from-the-past.md) that still passes.
The outside check's `sequencer-crash` now mostly kills a sequencer that is waiting for its node: in three runs, 4 of 72 faults came upon a submission, against 9 of 78 before.

These are now [B861](B861-not-the-first-node.md), [B862](B862-majority-of-the-pins.md), [B863](B863-deleted-test.md), [B864](B864-faults-upon-a-waiting-sequencer.md), [B865](B865-stranger-stops-a-lone-signer.md) and [B866](B866-signing-beyond-a-cut.md), which change the rule above.
