# B1129. An old `--snapshot` lowered the base, and the node claimed roots that it had never checked

## How it showed

Report `tools/06`. Found by a tester (a model), on real processes. A node that had skipped ahead lost `state/`, and loaded the file that was still in its settings (P3, P7).

## Cause

With no state the lowest acceptable block was 0. The base then fell to the file's block, while the record of what had been applied stayed.

## Fix

A file is taken only from the height above which the node has neither pruned nor skipped a block. A snapshot that ends below the base leaves the base alone, and the node replays its way back. Refusing every file below the base was rejected, as a lone archive that has filled its gap would lose its only source.

## Tests

`TestAStateFileFromBelowTheBaseWithdrawsNoBase`. It was seen to fail without the fix.

## Cost

None.
