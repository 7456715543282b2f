# B03. After a key rotation, a block signed with the retired key stayed the head

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node that was late to take the new genesis had followed whoever held the old key. Restarted with the new file, it answered from that block and offered it to its peers, which banned it.

## Cause

Saved headers were loaded without a check, as if the genesis could not change.

## Fix

The progress in `blocks/` records the keys under which its headers were verified. If a start finds other keys, or none, `storage.FindDisowned` checks the saved headers before anything else reads them:

- Above finality it checks every one. Those that fail are deleted, in one commit with the new keys. Recovery then undoes them in the state, as it does any block that the store does not vouch for.
- Among final headers it checks where a run, an old key or a new key begins or ends, which covers the rest. If one fails, the file contradicts finality. The node refuses to start, and changes nothing.
- `tessel db` refuses a directory with any such block, so that the wrong file given to a tool costs nothing.

For the sequencer's journal, see [B02](B02-sequencer-signs-rivals.md).

## Tests

The four first cases pass, with real nodes in one process: `TestABlockSignedWithARetiredKeyDoesNotStayTheHead` and `TestANodeThatSavedABlockOfARetiredKeyIsNotBannedByHonestPeers`, and the two in `node/retired_block_test.go`.
`node.TestAGenesisThatDisownsAFinalBlockIsRefusedAndChangesNothing` and `TestARotationUndoesExactlyTheBlocksOfTheRetiredKey` cover final headers, the state, a power cut and the tools.

**One of the first cases was altered.** `TestBugANodeWithABlockOfARetiredKeyIsBanned…` wanted the node at the tip within half a second of some block. Its blocks come without their segments, so it passed only if the first
was there before the nodes had connected, and it failed under `-race`. With that order reversed it fails on the old code even with no retired block. It now wants the node on the true chain within the same 20 s,
then at its exact tip, and not banned. It still fails on the old code.

## Cost

Each saved progress is about 100 bytes longer for each key. The first start after a rotation checks a signature for each header above finality; this has not been timed.

## Review

Someone who did not write the fix removed every file of `blocks/`, and every pair of them, after a rotation, and read how the fix meets checkpoints and the floor of B08. Two faults were found and fixed:

- With the index and the log that held the deletion both lost, the retired key's blocks came back, and the node answered from them. The progress now keeps the highest height that was ever dropped,
  and each start checks the headers up to it that are not final (`node.TestARetiredKeysBlocksStayDroppedWhenTheRecordOfThatIsLost`).
- An older genesis file, as after a deployment is rolled back, made the node delete blocks that it had confirmed. It now refuses that file (`TestAnOlderGenesisFileDeletesNoBlocks`).
  A file that lists *another* key is still obeyed.

The rewritten test is sound. The old one also demanded a lag of half a second, which has nothing to do with keys. The new one keeps the deadline for reaching the true chain, and adds that there is no ban.

A second reviewer read those two repairs against a lost progress, the tools and a rotation that is taken back, and found nothing.
