# B721. A signer that was opened again on its journal took its node's first peer's word, and replaced a standby's blocks

## How it showed

Found by a tester of the clients, on real processes.

A signer's node and one of its two pins went down at block 10, and the signer journalled 11 to 15. It was stopped, and a standby confirmed 11 to 13.
When the first site came back, its node heard the stale pin 2 s before the other. `Open` published 11 to 15 at once, and the standby's writes were gone.
With nothing journalled meanwhile, the signer sealed a rival of 11.

## Cause

`Open` waited for other peers only if the journal did not lead to the node's head or beyond it. That does not show that nobody else has signed since.
A signer that kept running never waited for a second peer.

## Fix

The rule of [B722](B722-signing-on-an-isolated-node.md): nothing is signed or handed over until the node has been hearing peers for 5 s, whatever the journal holds.
A signer that takes over still listens for 5 s on any node, and the two waits overlap.

An honest peer that is heard more than 5 s after a stale one is still too late. That is like the first limit in [B02](B02-sequencer-signs-rivals.md), but it needs no new journal.

## Tests

`sequencer.TestNoSignerTakesTheWordOfItsNodesFirstPeer`, with a stand-in node, and `node.TestANodeIsSettlingFromItsStartUntilWellAfterItsFirstPeer`.
Both of the tester's cases failed before and pass now, on real processes: `Open` refuses to replace the standby's blocks in the first, and carries on from them in the second.

## Cost

See [B722](B722-signing-on-an-isolated-node.md).

## Review

A tester who did not write the fix ran both cases on real processes, and a third with a signer that stayed open. All pass when the second pin is heard 2 s late.
When it is 8 s late, `Open` still publishes the journal's blocks over the standby's (two runs of two). That breaks the first sentence of P68, and was not fixed at the time of this review.
It has since been fixed as [B862](B862-majority-of-the-pins.md).
