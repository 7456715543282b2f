# B1801. Four tests depended on the machine's speed

## How it showed

Each failed once in a developer's (a model's) run on an overloaded machine. They were then run on one core, beside busy loops. The faults are the tests'.

| Test | Busy loops | Before | After |
|---|---|---|---|
| `jsonrpc.TestACrowdThatNeverReadsDoesNotDelayOneWhoComesLater`, with the race detector | 30 | 87 of 200 still waited, where 100 must | passed 1 run of 1 |
| `jsonrpc.TestACrowdOnBothSidesDoesNotDelayAnAddressThatHasBeenReading`, likewise | 30 | passed its one run | passed 1 of 1 |
| `rpc.TestASubscriberFollowsAReorgOfFortyFullBlocks` | 8 | 27 events in its 40 s | passed 2 of 2 |
| `fetch.TestClaimsThatAreChainedBackwardsDoNotHangAPlan`, with the race detector | 12 | over its 20 s | passed 3 of 3 |

## Cause

The first two count how many of a crowd go before one caller. But each second the server closes those that do not read, and times out others, also while a starved test is still setting up.
The other two limited work by the wall clock.

## Fix

The crowds run on a fake clock, with the same sizes and checks. Their connections are Unix sockets, since TCP has timers that a fake clock would outrun. They also passed 20 runs with the race detector, and 100 without.

The other two, and the reorg of twenty blocks that shares a helper, keep their limits. But `testmark.Within` leaves out the time for which Linux says that the process waited for a processor. With idle cores that is the wall clock, and sleeps and hangs count in full.
A limit on CPU time was not chosen, since it would never end a test that hangs.

## Tests

Each still fails without what it holds:

| Taken out | Fails |
|---|---|
| the latest stranger goes first | the first |
| the turn of those who were prompt | both crowds |
| closing those who do not read | both crowds |
| merging the claims | the chained claims, after 24 s |

The reorg was not run without its fix. `testmark.TestALimitEndsATestThatHangs` shows that its limit still ends a hang.
The crowds no longer depend on the limit on TCP's unsent bytes. `TestACrowdThatNeverReadsOnlyDelaysOneWhoComesAmidIt` stays on TCP and the real clock, and fails without that limit. It passed its one run beside 30 busy loops.

## Cost

None.
