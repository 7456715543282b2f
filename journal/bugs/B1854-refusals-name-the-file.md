# B1854. A refusal for damage told any caller the file's path

## How it showed

It was an unsettled lead, which a developer (a model) reproduced on the stages' rig. A query that met damage got the path of the data directory, the file and the offset.
No promise forbids that, but an outage of the disk already hides its paths, and P13's report is for the operator.

## Cause

The view passed the store's error on whole.

## Fix

It now says only what kind of data is damaged. The log still names the file. The reason for which a failed disk ends the process is not shortened, and a caller may see that in the moment before the exit.

## Tests

`TestARefusalForDamageLeavesTheNameOfTheFileToTheLog` failed without the fix.

A tester (a model) then ran 51 rounds of damage on a real node, under every plain read of the public port. No reply named the directory, 10 were refusals for a corrupt state, and the log named the file. `96fdad9a` gave the path away.

## Cost

None.
