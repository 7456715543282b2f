# B957. On a pruned node, one repair leaves damage that lay behind a damaged header

## How it showed

Found by a tester of the fix of [B951](B951-import-on-a-node-that-is-behind.md), on real processes. A node with `--history 64` was at block 200. Its older blocks were still in a log, of which 16 KiB were zeroed.
`db check --repair` listed six blocks, and said that the node would repair them. After the node had run, the next check listed five of them again, and exited with 1 (P19).

That happened in 3 runs of 3. In 3 of 3 more, five or six were left after an import of the whole chain, which exited with 0. With `--history all` nothing was left, in 3 of 3.

## Cause

The store drops a record when a read finds it damaged. The check reads payloads by their headers, so it never reads one whose header is damaged too, and that stays in the index.
The repairer fetches the header, and reads back only the payloads that the node must keep. So the gap closes, and the next check meets the damaged payload for the first time.

## Fix

The check also reads each payload that has no header (`Store.CheckHeadless`). So one repair drops every damaged record.
A running node still reads no payload that it need not keep. The first check reports such a record, if pruning has not taken it.

## Tests

`offline.TestOneRepairDropsAnOldPayloadWhoseHeaderWasDamagedToo` is the marked test, renamed and without its mark.

## Cost

None.
