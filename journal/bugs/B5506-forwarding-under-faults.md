# B5506. A node forwarded to a hung or replaced signer for good, and misreported two outcomes

**Fixed.** A URL's silence is timed across callers, names are looked up again while no URL takes transactions, and only a verdict counts as one.

## How it showed

A model, as a tester, found these on real processes.

| What happened | Cause | Fix |
|---|---|---|
| With a hung ex-leader and callers that wait 3 s, none of 120 transactions got through | A caller's hang-up left no trace | 5 s without an answer count, however many callers shared them |
| After a name was pointed at a new member, none of 60 got through | Refusals kept the connection to the old machine open | While every URL refuses, idle connections are closed once a second |
| After one pause of 6 s, a URL whose proxy hangs up on `HEAD` got no transaction again | Only an answered probe ended its silence | That also ends after 30 s |
| `{"result":null}` and `{"result":"error"}` counted as accepted | Any result but `false` did | Only `true` and a `0x` hash do. Any other gives `-32006` |
| A pool saved a transaction and was killed, and the sender was told that it was rejected | `inbox.Handler` did not take an EOF for an interruption | It does |

## Tests

`TestALeaderThatHangsIsPassedOverThoughNoCallerWaitsForLong`, `TestANameThatIsPointedAtAnotherMachineIsFollowedThoughTheOldOneStillAnswers`, `TestOnlyWhatWasCertainlyNotTakenGoesToTheNextURL` and
`TestAPoolThatDoesNotAnswerItsInboxHasNotRejected` were seen to fail without the fixes. The third had held that `null` is an acceptance. `TestAURLThatHangsUpOnProbesIsUsedAgainSomeTimeAfterItsSilence` holds the lapse.

## Cost

A server of one's own that accepts with `null` must now give `true`. During an election each node opens its connections anew once a second, and a signer that still hangs can swallow transactions again every 30 s.
