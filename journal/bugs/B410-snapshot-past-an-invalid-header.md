# B410. A snapshot could pass a final header that breaks a rule

## How it showed

Found by a tester of the core, by reading, and then shown in simulation. A final header between the checkpoint and the base added no weight. The node finished its snapshot and was `live`, in some cases with no restart.

## Cause

Final headers are linked from the top down, and each was judged only as it was linked. If its parent came later, or had left memory, nothing looked at the two together. A header that was seen to break a rule had no mark on disk.

## Fix

Before a snapshot moves the base, it reads the final headers from the checkpoint, or the last applied block, up to that base. It halts if one breaks a rule against its parent or is marked invalid. A header that damage has removed is passed over. Linking also judges a header when its parent comes, and marks it (see [B401](B401-halt-forgotten-at-a-restart.md)).

## Tests

`stages.TestASnapshotDoesNotPassAFinalHeaderThatBreaksARule` and `stages.TestASnapshotJudgesHeadersThatWereNeverInMemoryTogether` fail without the fix.

`snapshot.TestASnapshotEndsAboveTheCheckedRootsOnlyIfTheBaseMayMove` takes the steps of a finish by hand, and now takes three in place of two, in both its halves.

## Cost

A snapshot reads those headers once more, and again after a restart. The time was not measured.

## Review

A tester who did not write the fix showed it on real processes, with a peer written from the protocol's description. A node had saved the headers up to 4,999, was restarted, and was then given block 5,000, which added no weight. Before the fix it went live at 5,010, and with it the node halted. New nodes also halted on such a header just above the checkpoint, at the base, and at four heights between. Eight that were started again with no checkpoint, or another one below that header, halted again.

The changed test is as strict as it was: it fails if the base may move without a checkpoint.

Only headers are judged. A certified block whose body broke a rule became the base and the head of a new node, which answered there, in 3 runs of 3. That is against P1 and P38, and older than the fix.
