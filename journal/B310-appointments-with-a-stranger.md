# B310. Liars can keep a node from its seat at a besieged honest peer that is no bootstrap

**Partly open.** A node can stay behind, and refuse queries, for as long as liars keep this up. They must besiege its only honest peer, fill its address book, and name the same time to it as that peer does.
It holds until that peer has once been the node's main supplier. A node that has the honest peer as a bootstrap or a pin is not affected.

## How it showed

Found by a reviewer of the fix of B276.

By reading the fix of [B276](B276-hostile-appointments.md), and then among scripted peers.

1. With 2,048 liars that named the same time, a node kept none of ten appointments with a peer that had been its main supplier. So a stay did not make the next one any likelier.
2. When it had gone back to that peer, 48 liars that answered together ended the trial.
3. It kept none of ten with a peer that had not yet supplied it. This is what is open.

The script puts the liars' goodbyes straight into the node. Real liars must each be dialled first, at up to 24 a second, so they need a long queue at the honest peer. No whole node was attacked in this way.

## Cause

Only a bootstrap's appointments and trials came before those of liars.

## Fix

An appointment that a peer makes as the node's main supplier comes next. It is not pushed out by strangers', is dialled before them, and its trial is ended after theirs. A liar gets that place only by delivering, and for one dial.

**What is left.** A peer that has delivered nothing has said only what a liar can say. While more name one time than the node can dial in 4 s, no order can be sure to include the honest one. So each try is a draw, among up to 1,024.
The node does get there by luck in the end, unless the liars also end each first trial, as in case 2. A supplier is a stranger again after a stay in which it was not the main one, or a lost draw in the node's own subnet.

Not tried: turning down a time that many have already named, and asking again; and keeping a first trial for a least time.

## Tests

`TestLiarsAppointmentsDoNotMakeANodeMissItsMainSuppliers` and `TestLiarsThatAnswerTogetherDoNotEndAMainSuppliersTrial` are cases 1 and 2, and failed before. Case 3 is `TestBugLiarsAppointmentsKeepANodeFromAFriendThatHasNotYetSupplied`, which is expected to fail.

## Cost

None is expected. Not measured.

## Review

Someone who did not write the fix read it, and saw the tests of cases 1 and 2 fail when a supplier ranks as a stranger. They found nothing more, and aimed no new test at it.
