# B1543. A node that was cut off with a neighbour approved a certificate for a dead branch

**Fixed.** A watcher signs only once a majority of the signers has [settled the block](../settled-finality.md), which a member that is cut off cannot get.

## How it showed

Report `t2-record/02`. Found by a tester (a model) of the core, on real processes. Two nodes lost their link to the rest, and a reorg removed their head. After 75 s one of them took a certificate for that head without `force`. When the link returned, nodes halted for good (P89).
A developer (a model) saw the same, on real processes, at a member's node that was cut off with one of its four peers.
It takes a second watcher, or one from a backup. A single watcher with a current `Dir` signs no conflict.

## Cause

[B1120](B1120-old-disk-approves-a-certificate.md) let an old head pass if the node was hearing any peer.

## Fix

`Certify` has the signers settle the block before it signs. The node only checks that it is live, and has the block on its chain.

## Earlier fixes, all removed

The head must have been signed in the last 10 s, by the signer's clock as the node has learnt it from earlier blocks. So a wrong wall clock stops no finality. Only a signer's node is excused, while it hears its peers.

A tester (a model) broke a first version in two ways. It asked only that the head had changed, so a paused node was fooled by the old blocks that waited for it (`t-first/01`). It also did not excuse a signer's node that knew of a heavier header which nobody could link (`t-first/02`).
Another broke the second version, which took the lesser of that age and the wall clock's. A slow wall clock let late blocks pass again (`t-verify/01`), and a signer's clock that fell behind stopped finality for good (`t-verify/02`).
So the wall clock no longer excuses a head, and blocks that are equally late for 30 s set the difference anew. A node that trails a cut-off neighbour at exactly the chain's pace would be fooled by that.
A third (`t-ops/05`) paused a node that had yet to learn that difference, and the block that waited passed for new. So a head that comes within 5 s after a pause counts as signed when the pause began.

A signer's node with pins must hear a majority of them. For one without, the peers that it had when its head came stand in: once the head is 10 s old, it must hear at least half as many.
Only their number counts, so new peers make up for those that leave.

The rest has no fix that keeps finality on a stopped chain. If the cut lies beyond most of the node's peers, and its own member is down, it receives the same as when the whole group has stopped.
Refusing in both cases would leave a stopped or idle chain with no way to finality but `force`, which checks nothing. That was judged the greater danger.
A member that runs could tell its node that it has no majority. That takes a new call, and was not tried.

A tester (a model) of B2140's fix showed more ways on real processes, each in two runs of two, and each before that fix too.

- **Any node that catches up in a cut** (`v-approve/01`). It had got its proof before the cut, and took its neighbour's old blocks for new, since it had yet to learn the signer's clock.
  The wall clock could stand in until then. That was not tried: it would refuse every certificate at a node with a fast clock, or under a signer whose dates keep gaining.
- **A signer's node that gets a proof through its member** (`v-approve/02`), while it has one peer. Its former peers then no longer count, and a later cut of the member goes unnoticed.
- **A signer's node that restarts in a cut without its list of peers** (`v-approve/03`), on an empty disk or in the upgrade from `3a3940b7`. One with a single pin also approves, if that is cut off with it.

## Tests

`TestAWatcherAtAMemberThatIsCutOffSignsNothing` and `TestABlockThatIsUnwoundAfterTheNodesCheckGetsNoCertificate` were seen to fail without the call to `Settle`.
The step `cut-off-watcher` of `lab/outside/group.py` runs it on real processes.

## Cost

No new finality while a group has no majority. A certificate that is signed by hand has no such guard, unless `tessel group settle` comes first.
