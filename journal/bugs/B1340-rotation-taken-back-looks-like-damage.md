# B1340. Taking a rotation back, as the guide says, made every signer call its journal damaged

## How it showed

Reports `t-runbooks/01` and `t-runbooks/02`. Found by a tester (a model) on real processes. The new key had signed 80 blocks when the old one was listed again in its place. Every signer then exited at each start, also with `AllowRivals` (N75, P91).
A standby that had missed a rotation did the same at its next restart, and was told to empty its disk. So did a signer that had given such blocks up, once finality had made it forget only the first of them.

## Cause

A signature is a header's only checksum. One that no listed key had made counted as damage once 64 entries followed it, whoever had signed those.

## Fix

It is damage only if a listed key has gone on from it. A run of such headers that link by hash is of a key that this file lacks, and the member asks for the new file.
A file that lists the same key again at the run's first height has taken that rotation back. The run is then given up like a retired key's blocks, in a group once a majority agrees. What finality later leaves of it in the journal is recognized too.

## Tests

`TestTheOldKeyCarriesOnOnceARotationIsTakenBack` and `TestAStandbyThatMissedARotationAsksForTheFileAndCallsNothingDamaged` were seen to fail without the fix.

## Cost

None.
