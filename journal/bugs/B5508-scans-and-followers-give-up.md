# B5508. A scan and a `Follower` gave up too soon, and a scan's page too late

**Fixed.** A model, as a tester, found these on real processes.

| | How it showed | Cause | Fix |
|---|---|---|---|
| `rpc/03` | With a deep reorg every 10 s, a new mirror never finished its first copy | Any error of a page ended the scan | After `-32001` or `-32005` it asks for the same page again, for up to two minutes, and says why |
| `rpc/06` | A `Follower` failed for good on blocks that its node had skipped, and was fetching | The refusal did not say `behind` | It does, if a gap hides blocks that the node will keep |
| `rpc/04` | A scan's page went on for 3 s after its caller had hung up | A reply in pieces is over no budget | The page ends early, with its cursor |

## Tests

`TestANewMirrorKeepsItsCopyWhileItsNodeRefusesForAMoment`, `TestASubscriberIsToldToWaitForSkippedBlocksOnlyIfTheyWillBeFetched` and `TestAScansPageEndsOnceItsRequestIsSpent` were seen to fail without the fixes.

## Cost

A `Follower` whose only node has a gap that no peer can fill now keeps trying, and tells `Retrying` why. A new mirror waits those two minutes on a node that has halted, as a tester of the fix showed. One whose connection breaks still begins its first copy again.
