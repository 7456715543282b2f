# B1160. `tessel genesis` took the state of one block for another's, so a relaunch dropped final writes

## How it showed

Report `reports/06`, by a tester (a model). A node was killed with block 40 final, and `snapshot save` wrote block 20. `genesis --height 40` accepted that file. It broke the rule that confirmed data is never lost.

## Cause

The command read only the file's root. The save named its height only inside a hint for `--checkpoint`.

## Fix

A file that names its block is refused for any other height, with exit code 78. A save prints its block on a line of its own, and names the final blocks that a crash has left out.

Replaying those blocks in the save was rejected: it promises to leave the directory unchanged, and their writes need not fit in memory.

## Tests

`TestAGenesisRefusesTheStateOfAnotherHeight`. Seen to fail without the fix.

## Cost

A saved state can no longer be given another height. One that was built from pairs still can.
