# B310. Liars can keep a node from its seat at a besieged honest peer that is no bootstrap

**Partly open.** Thousands of liars that surround a node and also besiege its only honest peer can keep it behind for hours, if that peer has not yet supplied it and they can tell when the node is due there. They can if its queue is short, or it runs `d759740e`. Naming that peer as a bootstrap or a pin avoids it.

Kind: behind. Promise: 5: P41, P55, P85.

Liars that know when a node is due at an honest peer that has not yet supplied it can make it miss its seat, about once for every eight of them, which can take hours. Beyond 4,095 liars there is no bound.
A listener with a long queue now [draws that time](../one-search.md#reservations), so they know it only where the queue is about a minute or less, or the listener is of `d759740e`. For a known time there is [no fix](#why-the-marked-test-cannot-pass).
Naming that peer as a bootstrap or a pin avoids it.

## How it showed

Found by a reviewer of the fix of B276.

By reading the fix of [B276](B276-hostile-appointments.md), and then among scripted peers.

1. With 2,048 liars that named the same time, a node kept none of ten appointments with a peer that had been its main supplier. So a stay did not make the next one any likelier.
2. When it had gone back to that peer, 48 liars that answered together ended the trial.
3. It kept none of ten with a peer that had not yet supplied it. Liars could then keep it behind for as long as they liked.

The script puts the liars' goodbyes straight into the node. Real liars must each be dialled first, at up to 24 a second, so they need a long queue at the honest peer. No whole node was attacked in this way.

## Cause

Only a bootstrap's appointments and trials came before those of liars. Any other was one in a draw that liars could steer: each of their later appointments had a chance to push it out of a full list, and they could end its trial at will.

## Fix

An appointment that a peer makes as the node's main supplier comes next. It is not pushed out by strangers', is dialled before them, and its trial is ended after theirs. A liar gets that place only by delivering, and for one dial.

A peer that has delivered nothing has said only what a liar can say. While more name one time than the node can dial in 4 s, no order can be sure to include the honest one in that try. So the backstop is seniority (`peerset/reservations.go`).

- Each appointment has a numbered ticket. The oldest that are due have 4 dials a second of their own, beside the draw, and half of the trials.
- A listener keeps its ticket if the node comes late, or cuts its trial short. It is dialled again, and may name a new time. One that the node has met on time loses it.
- The list holds 4,096. When it is full the oldest 1,024 stay, and of the rest the lowest of lots that are drawn once gives way. One that puts its time off gets a new ticket and a new lot.

**What is guaranteed, among up to 4,095 liars.** Each time that the node misses an honest listener, about eight or more of those ahead of it lose their tickets, and nobody can get ahead of it. So it has a whole trial within about one try for every eight liars, each of which takes as long as its queue.
If over 4,096 appointments are open, a place in the list is a draw, with one lot for the whole wait, until it is among the oldest 1,024. With hostile hosts in the node's own subnet, a lost draw at the listener still costs the ticket.
A supplier is a stranger again after a stay in which it was not the main one. This bound is long, so naming the honest peer as a bootstrap or a pin is still far better.

## Tests

`TestLiarsReservationsDoNotMakeANodeMissItsMainSuppliers` and `TestLiarsThatAnswerTogetherDoNotEndAMainSuppliersTrial` are cases 1 and 2, and failed before. Case 3 is `TestLiarsWhoKnowItsTimeDoNotKeepANodeFromAFriendThatHasNotYetSupplied`.

**That test still fails, and is marked so.** It asks for ten of ten appointments with strangers, among twice as many liars as the list holds, and one is kept. For a time it was replaced by a weaker one (see the review). It has been restored word for word.

The other is now `TestAFriendBehindThousandsOfLiarsHasAWholeTrialInTheEnd`, with 2,048 liars where it had 1,023. They are all ahead of the friend, name its time in every round, and take trials too. It asks for a whole trial within the bound of 258 rounds. The friend had one in round 94, and none with the list of 1,024.

`TestTheOldestReservationIsKeptAndHasAWholeTrial`, `TestAReservationWhoseTrialGivesWayIsDialledAgain` and `TestAReservationWithALongWaitHasAFairChanceToStayInAFullList` hold the rules. `lab/defences` takes out each but the last, which was taken out by hand. All of this is among scripted peers.

## Cost

Appointments take up to 12 dials a second, where it was 8, and about 400 may be open. Those that were missed are dialled late, where they were forgotten. No message has changed.

## Review

Someone who did not write the fix read it, and saw the tests of cases 1 and 2 fail when a supplier ranks as a stranger. They found nothing more, and aimed no new test at it. That was before seniority was added.

A second reviewer checked seniority and the replaced test, among scripted peers only. **The new test is not as strict, and the bound does not hold beyond 1,023 liars.**

- The old test had 2,048 liars, which came after the friend. On the fixed code it keeps none of ten, as before.
- The new one fails without the seniors' dials. But with 2,048 liars it fails with them too: the friend is pushed out of the list, and had no trial in 258 rounds.
- If a forgotten friend names its time again, as it would to a search, its first whole trial among 1,023 liars came within 55 rounds on five seeds, and within 73 before the fix.
  Among 2,048 there was none in 129 rounds on two seeds of six, where the old code had one on all six. Among 8,192 neither had one, on one seed.

## After the second review

A ticket is of no use without its address and time, so to keep those of listeners that are pushed out is to keep a longer list. It now holds 4,096, and the oldest 1,024 cannot be pushed out (`TestLaterReservationsDoNotPushOutTheOldest`, which failed before).
**That moves the limit, and does not remove it.** Nor does it shorten the wait. This was shown by unit tests among scripted peers only. A full list takes four times the memory, and four times as long to search.

Existing tests have changed. Crowds that are multiples of the list are four times as large, for which the rig's ids needed a third byte. The test of the oldest appointment has twice the list, where it had one less than the list.
In the test of a fair chance, 1,024 liars now come before the friends, who would otherwise need no luck. For the same reason `TestABootstrapsReservationStaysInAFullList` now holds the rule for bootstraps.

A third reviewer read this and checked those tests, and found none weaker. The restored test is as it was, though its crowd has grown with the list.
The tests of the oldest, of a fair chance and of bootstraps each fail when their rule is taken out. That too was among scripted peers only.

## Why the marked test cannot pass

It has 8,192 liars and the friend name one time, and nothing that the node knows tells them apart. The seat is held for 4 s. To be sure of it the node would have to make over 8,000 dials in that time,
and give each listener a trial. It makes about 60, and any limit on dials has a crowd that exceeds it. Keeping whoever names a time first would pass this very test, and fail as soon as the liars spoke first. So a fix can only bound the number of tries, and the same holds for any limit on the list.

Two ways to a sure bound beyond 4,095 were worked through, and not built.

- Refusing new appointments when the list is full, in place of the lots. An appointment would then never be lost, but getting one would be the same draw.
- Dialling no stranger while the list is full. That gives a bound, but 4,096 liars that each name a wait of two hours could then hold every search to about one dial in 2 s, which is the easier attack.

Progress is still certain in the end, since the lots are the node's own and each try draws a new one. Whatever the number of liars, they get an appointment only by being dialled, so the chance in one try does not fall to nothing. That is by reasoning, and was not measured.
