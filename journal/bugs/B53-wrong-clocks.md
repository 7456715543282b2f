# B53. A wrong clock cost a node its peers, and its effects lingered

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

- A node whose clock was two hours off had no peer.
- One whose clock was stepped back after its start refused queries for as long as the step.
- A former publisher stayed off the tip for as long as its signer's clock had been ahead.

## Cause

- libp2p makes a TLS certificate that is valid from an hour before the start, and each end checks the other's by its own clock. Since the peer had answered, TCP was not tried.
- New blocks were compared with the time that the node had read at its start.
- A publisher resigned only for a segment with a later time than its own last one.

## Fix

- The certificate is valid from 1950 to 9999. Its dates guard nothing, since the handshake proves the key.
- The start is counted back from the present time, by the monotonic clock. A step forward so also no longer lets a block from before the start pass for a new one.
  While the node waits for a new block, its reason now also names the clock.
- A publisher also resigns for a segment that is higher on the chain than its own last one, whatever its time.

## Tests

`p2p.TestAPeerWithAnotherClockAcceptsTheCertificate`, `stages.TestANodeThatStartedBeforeItsClockWasSteppedBackGoesLive` and
`core.TestAFormerPublisherReturnsToTheTipAfterItsSignersClockWasAhead`, which is that part's first case, and is simulated.

The first case, `e2e/wrong_clock_bug.sh`, now passes: real nodes that are two hours ahead or behind follow the chain, with and without UDP. **The script has gained a part**, in which
the clocks are then stepped to the right time, and every node must be live.

## Cost

None. Another implementation that keeps libp2p's own certificate still cannot use QUIC with a node whose clock is over an hour behind its own.

## Review

Someone who did not write the fix went through the former publisher's rule by reading, with a successor at the same height, one on a shorter branch, and replayed segments, and ran its test again. Nothing was found.
A successor whose clock is behind is followed once it is higher on the chain, and a publisher that resigns wrongly takes over again with its next segment.

Another read the other uses of the time of day in the peer set, the address book, the relay and the fetcher, and found none that keeps a node from peers or blocks after a step.
After a step back the peer set does not count new blocks as signed since its start, which only has it try its bootstraps sooner.

The script's new part only adds to what it demands, and fails without the fix. It would have passed with no wrong clock at all if its patch of `time.Now` had not applied, so it now checks that. CI runs it, as `.ci/clocks`.
