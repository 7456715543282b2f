# B1162. A moved chain's archive could not be exported, and an import that restored nothing succeeded

## How it showed

Report `tools/15`, and the import in `tools/08`, by a tester (a model) of the operator's tools. The export failed at block 1 of a chain that begins at 9,000,000. The import of a backup saved no block, and exited with 0. Both broke P19.

## Cause

The export began at the pruning height alone. Once that was corrected, it failed at the next step: the block after the first was not served, because its parent was looked for in the store and not in the genesis. The import asked only whether the file's last block was too old.

## Fix

One function gives the lowest block that the node keeps, for the export, the import and the statistics. The first block's header comes from the genesis. An import names the blocks that it leaves out, and fails if that is all of them.

## Tests

`TestAMovedChainsExportBeginsAfterItsFirstBlock` and `TestAnImportOfBlocksThatTheNodeDoesNotKeepSaysSo`, which had demanded the silent success. Seen to fail without the fix. `TestAnImportSaysWhichBlocksAreTooOldAndCanBeRepeated` holds the list of blocks.

## Cost

At first an import failed if it left out any block and saved none. That was [B1145](B1145-repeated-import-fails.md).
