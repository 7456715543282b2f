# B44. Liars that churn the only honest peer's inbound slots shut a node out

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

In `scenarios/attacks/besieged-friend.yaml`, 400 liars churn the 96 slots of the victims' only honest peer. A victim could stay at its first block for the whole run.

## Cause

The newest inbound peers were protected by count, so churn cut their stay to a moment. And a newcomer that loses the lottery had to race the attackers for one displacement a second.

## Fix

[A queue](../../internal/peers/peerset/guests.go). A dialler that says that it is starved books a guest's seat, in the order in which network groups ask. If it has to wait, the goodbye says how long, and [it comes back then](../../internal/peers/peerset/reservations.go).
Dialling more often gains nothing. A node that its main supplier evicts goes back at once.

Seats are beside the slots, so guests evict nobody unless the node has 288 inbound peers or `--max-peers`. There are up to 192, by the uplink. A guest stays for at least 10 s, and then until its seat is needed, or for two minutes.
The hosts of one group draw lots for its booking. Once seated, some victims still waited 40 s for headers, which is [B235](B235-headers-among-strangers.md).

**What is guaranteed.** With *n* groups asking for *s* seats, a node waits at most 14*n*/*s* seconds for each stay: 29 s in the first case. While *n* is at most *s*, it loses its seat only for a moment every two minutes.
With *k* hostile hosts in its own group it wins one draw in *k*+1. The queue holds 16,384 groups; beyond that, and against an attacker at the node's own IP address, it is [a draw among all who call](B275-left-out-of-the-queue.md).
All this holds for a listener that is the node's bootstrap. Liars can make it miss a bounded number of appointments with one that has not yet supplied it: see [B310](B310-appointments-with-a-stranger.md).

**Why no more is possible.** The listener sees only addresses and messages, and liars can send just what a starved node sends. Whatever its rule, some of *n* such askers are then connected for at most *s*/*n* of the time, and the honest one may be among them.
It reaches the tip in each stay if that share of its link is above the chain's rate. Otherwise it keeps advancing, as promise 5 says of a node whose honest peers cannot deliver that rate. A pin is the way to tell the listener who is honest.

What was tried before:

- Refusing newcomers whenever half of the slots held peers younger than 8 s. Four victims of nine became live, and honest nodes that arrived together were turned away.
- One stay of 10 s in five minutes for each group, in the slots. Victims advanced in bursts, and two of three never became live. By reading, a guest that stayed late also evicted a peer without using up its stay.

Stays that last while a guest is catching up were not built: a liar can download as well as anyone.

## Tests

`TestLiarsThatChurnTheOnlyHonestPeersSlotsDoNotKeepANodeFromTheTip` runs the first case. The lab's attackers now say that they are starved too, which makes it stricter.
Seeds 1 to 6 pass (simulated). Each victim had a seat within about 25 s, was at the tip within a minute, and stayed there.

`peerset/guests_test.go` holds each rule, and `lab/defences` takes each out. `TestGuestsThatStayTooLateDisplaceNobody` is the case of the late guest.
The two tests of the earlier rule were rewritten for this one. The honest node now says that it is starved; one test asks for repeated stays within the bound, where it asked for one in five minutes.

## Cost

`Hello` has the new field `starved`, and `Goodbye` has `retry_ms`. A node that ignores them has only the lottery.
Under siege, or where listeners are scarce, a node has up to three times as many inbound peers, and a thin one a third more.
On 200 simulated nodes, with one seed, p99 went from 343 to 339 ms in `sybil-30`, from 381 to 342 in `sybil-90`, and from 371 to 368 in `sybil-nat`, with the fixes of B45 and B166 too. Real processes were not measured.
`attacks/drip` on 100 nodes has a p99 of about 340 ms in most runs, and of 590 to 810 in the others. Those were two of six seeds before and three of eight after, which is too few to tell a cost. Later that was five of eight more seeds (691 to 838 ms), but on [twelve paired seeds](B45-drained-friend.md#cost) it was five both before and after.

## Review

Someone who did not write the fix attacked it with scripted peers, and found [B275](B275-left-out-of-the-queue.md), [B276](B276-hostile-appointments.md) and [B277](B277-guests-past-max-peers.md).

The first case also failed again, on several seeds, once other fixes had been added. It had four causes.

- A victim took the liars near it for its site, and waited for their leader. Near peers that have left four requests unanswered, and have never sent a byte, are now no site, unless far peers' datagrams are being lost. `TestNearPeersThatWithholdAreNotTakenForASite`.
- [B279](B279-hole-in-a-status.md).
- A guest was moved to any slot that the liars had freed, and then evicted. It now keeps its seat while others queue. `TestAGuestKeepsItsSeatThoughAttackersFreeASlot`.
- Victims waited 45 s for a seat. There is now one for each 128 kbit/s of uplink, where it was 240. What that costs a thin listener was not measured.

Seeds 1, 3, 6 and 9, which had failed, now pass, as do 21 to 24, which had not been looked at. The last victim was at the tip after 41 to 56 s, of the 90 that the run allows (simulated).

The two rewritten tests ask for less in one way: the old ones fail, since their honest caller does not say that it is starved. That hid two cases of B275. A listener that is itself eclipsed no longer seats callers that are content; it has to dial out.
The lab's attackers are stricter for claiming seats. The random sequences of `FuzzSequences` now send both new fields, and lose nothing by it. The vectors lacked the fields, and now have them.
The helper of `guests_test.go` now also counts a stay that has lasted 10 s and is not over, since stays have become longer.
A second reviewer found that as strict. No stay or gap that it listed before is left out, a stay that ends too soon still fails, and the one that is added has already lasted as long as is asked. Neither form counts a wait that is not over; the least number of stays covers that.

That reviewer also read the rule for near peers that withhold. Any answer from a near peer clears its count, and a peer that has once sent one is never counted. So liars that answer now and then get round it, and the node has only its patience with a false leader. No such attack was run.

On a real node with `--memory` of 256 MiB, 330 hostile callers that said that they were starved made at most 288 inbound peers and 278 descriptors, at the end of each of four attacks. Memory peaked at 209 MiB when they read nothing, and at 465 MiB, against a limit of 512, when they left messages unfinished.
