# B290. Liars that feigned a shared link kept an honest node from answering

## How it showed

Found by a reviewer of the fix of B39.

In a review of the fix of [B39](B39-sites.md), which caused it. In `scenarios/attacks/misled-friend.yaml` a node's honest peers have dialled liars, who add a second to every delay that they report.
On seed 1 the node, which no liar can reach, got no block for a minute and refused 57% of its queries. That broke promise 5.

## Cause

A node took the word of the far peers that it had dialled for a full link, and then held back the answers and invitations of every peer, whether or not that saw a queue.
Only those who had reported in the last second counted. Between blocks, three liars who kept asking for something were all of them.

## Fix

- Answers and invitations wait for a shared link only if their own peer has reported a queue for a second (`machine.Peer.Delayed`, `serve/shared.go`).
- A bad path looks the same. So a peer's requests wait for a minute at most, and for a tenth of the time after that.
- A dialled peer that last saw no queue counts against the verdict for 5 to 10 s.

Tried, and dropped: also granting stripes to each peer that had never seen the queue. The victim's lag fell to 0.4 s, but `sequencer-site` failed in two runs of four, once with the whole network behind.

## Tests

`TestLiarsThatFeignASharedLinkDoNotKeepAFriendFromAnswering` in `core` runs the first case on three seeds. The worst lag is about 4 s, and no query is refused.
The `shared_test.go` of `serve` and of `datagram` have a test for each rule, and each rule was taken out to see its test fail. `invite_test.go` in `fetch` has the invitations.
All of this is simulated. The lab's `feign-queue` does nothing on real processes.

## Cost

Liars that are three fifths of the dialled far peers can still stop a node's grants to far peers, which then fetch by request.
If they are all of them, a peer on a bad path can still go short for that first minute. A victim 500 ms away was at most 5.5 s behind when simulated.
At a real site, a peer that denies the queue is served as it was before B39, and after a minute so are all that keep asking. No message or format has changed.

## Review

Someone who did not write the fix tried to break it, by reading and in small tests. The minute's bound and the count of clear peers were each taken out, and their tests failed. The simulated attack was not run again.
The bound did not cover invitations: see [B326](B326-uninvited-on-a-bad-path.md). One older test, in `core/export_test.go`, only follows the new field.
