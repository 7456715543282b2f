# B292. A false leader and feigned losses keep a lean node behind for minutes

The last case was an honest peer that is reached over TCP (`W3`). An idle stream is not timed, and an untimed path never counted as clear, so it was never used and never timed. It is now tried like an idle path of datagrams, and then judged by what its answer shows.
`TestPeersThatFeignAFullLinkDoNotKeepANodeFromOneWithoutUDP` failed, and passes with the old bound of 7 s. The cost is that a node at a full site may try one more such peer. In `thin/small-site` the worst lag was 1.8 to 2.1 s before and 1.9 to 2.8 after, in six simulated runs each, of which three had half of the site without UDP.

A queue on the honest peer's path no longer has that effect, if it is under about a quarter of the one that the liars feign (`TestPeersThatFeignAFullLinkDoNotKeepANodeFromOneWhosePathQueues`).
There is no leader any more, and a peer with a clear path pays no toll, whatever others feign (`TestPeersThatFeignAFullLinkDoNotKeepANodeFromOneWithAClearPath`).
The rest of this page is from before [the modes were deleted](../one-relay.md).

## How it showed

Found by a reviewer of the fix of B39.

In a review of the fix of [B39](B39-sites.md), which made it worse. The leader says that it is late too, and gives a block every 5 s. An honest far peer has every block.
A node without UDP was up to 125 s behind for over five minutes, with no feigned losses at all. With them, a node with UDP was up to 120 s behind, in 14 minutes of 30.

## Cause

While the link seemed full, a follower's patience stood still and its probation ran four times as slowly. A node without UDP took the leader's word for that.
Nothing bounded how often it was believed.

## Fix

- A node without UDP no longer takes the leader's word. It loses its patience as any other does that sees no losses.
- After 100 s of being late behind a link that seems full, a node believes no such word for an hour (`noteWait` in `fetch/leader.go`).

Tried, and dropped: letting a late follower take blocks from any far peer that had lost under 6% for two minutes. `crowded-site` then failed, with 103 nodes up to 39 s behind; it passes without that.
Nor did it help in the first case, where the honest peer's burst overflows the node's own link, and it seems to lose 24%, which is more than the liars do.

Also tried, and dropped: a follower that had waited for its patience fetched from afar for 6 s, and went on only while that cut its lateness. The marked test then passed, and with losses of 20% the worst lag
was 12 to 37 s among 1 to 16 near liars, where it is 49 to 123. With losses of 50% it mostly changed nothing. But `crowded-site` failed on three seeds of three, with 103 nodes up to 46 s behind, and passes without it on the two of those that were run.
Allowing such a trial only to a node that gets under 0.6 of the chain's rate, and has a far peer that loses little, still failed on one seed of two. Probably a follower at a real site gains too, at its leader's cost, so the trial cannot tell the two apart.

The bound stays: about two minutes in an hour.

## Tests

`leader_test.go` in `fetch` has one for each rule, which fails without it. The node without UDP is now 22 s behind once. The other is 97 s behind once, and at most 6 s in the other 28 minutes.
`TestBugAFalseLeaderAndFeignedLossesDoNotKeepAFollowerBehindAtAll` shows what is left. All of this is simulated.

## Cost

A real site that stays behind for over 100 s loses that patience for an hour. With the first rule alone, `crowded-site` passed in three takes of three, at 3.6 to 5.0 s. With both it passed in its one run, at 4.1 s.

## Review

Someone who did not write the fix tried to break it, with losses that come and go in periods of 4 to 200 s. That gained the liars little: one more spell of 49 s. With steady losses of 20% the second spell came after an hour, as is said above.
Heavier losses got round the bound: see [B325](B325-heavy-feigned-losses.md). Each rule was taken out, and its test failed.
