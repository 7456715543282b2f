# A standby releases the block

A far leader added 59 to 84 ms to tip lag's p99, against a target of 40. Its header left after the commit, and then had the whole flight to the nodes before it.

## The bound

No header may leave before a majority has saved the block. The leader learns that after the signing (4 ms), the copy (5 to 9), a round trip (90) and two saves (3): 104 ms, and 108 was measured.
The farthest node is 115 ms on, so the header reaches it at 219 ms, where the whole block took 177 with no group. So **while only the leader releases, over 40 ms is the bound**, before the node's work on the state.

But with three members the majority is complete when the first standby has saved, at 59 ms, since Raft sends only what the leader has saved. And a standby is mostly nearer to other nodes.

## The design

A standby of three commits an entry of its leader's term as soon as it has saved it. Its publisher then hands the block to its node, as ever.

[The first look at this](nearest-leader.md#the-rule) left it out, since the leader may come back on an old disk while its message is on its way. It would hear nothing of the entry, and could elect the third member.
So each call now says whether the caller has learnt its bound. *After* the save, the standby commits only if a survey that began after the leader's last call without a bound found it leading that term.

| A restarted leader's call comes | Then |
|---|---|
| before that check | the check fails, since a new run never leads the old term |
| after it | the answer has the entry, so the leader votes for no log that lacks it |
| from `28fb20fa`, which never names a bound | the check passes only between its calls, which is as safe |

While members change, and among five, a standby waits for the leader's word. Five would need the standbys to tell each other of their saves (not built).
`TestAStandbyDoesNotCommitWhatItsLeaderMayHaveForgotten` was seen to fail without the check.

## What it gains

RESULTS
