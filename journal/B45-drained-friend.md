# B45. Sybils drain the only honest peer's uplink

**Open.** A node whose only honest peer is also asked for blocks from many subnets gets only an equal share of that peer's uplink. If the share is below the chain's rate, the node keeps advancing but falls behind, and refuses queries.
To avoid it, give the node several honest peers, or one with a wide uplink or `--hidden`. No fix has been tried.

## How it showed

`scenarios/attacks/drained-friend.yaml`: Sybils in 60 subnets fetch from the victim's one honest peer, which has 100 Mbit/s. The victim answered 12% of queries in the second half of the run (simulated, seed 1).
After the other fixes of the time, seeds 1 to 3 answered 33%, 100% and 54%, and were up to 110, 5.9 and 60 s behind in that half.

## Cause

A server shares its uplink equally among network groups. With enough groups, nobody gets the chain's rate.

## Fix

None. The server cannot tell a Sybil that asks for each block from an honest node that does, so with *n* of them no rule can promise the honest one more than an *n*th.
Favouring old connections would defeat these Sybils, which keep changing identity, but not ones that stay, and it would starve an honest node that has just come. A share that the operator reserves for pinned peers is left to try.

## Tests

`TestBugSybilsDrainTheOnlyHonestPeersUplink` is a small form of the scenario, and is expected to fail. `TestAFriendThatFewSybilsDrainKeepsANodeAtTheTip` shows that the same peer is enough otherwise.

The first of these ran only seed 1, and began to pass by luck when other policies changed: its lag was 5.8 s, against a limit of 6. Seed 2 passed as narrowly. Seeds 3 to 8 failed, with lags of 8 to 54 s.
It now asks that all of seeds 1 to 8 meet the same limit. With Sybils that keep their identities, seeds 1 to 4 of the small form all passed, so it is the changing of identity that hurts there; why was not traced.

## Cost

None.

## Review

Someone who did not make the change to eight seeds checked it. It is stricter: seed 1, the scenario and the limit are as before, and seven more seeds must pass. In one run it failed as marked, at seed 3.
