# B444. A checkpoint of height 2^64 - 1 ruined a sound directory

## How it showed

Found by a tester of the operator's tools, on real processes.

After one start with that checkpoint, `db check` called 4,085 blocks damaged, and every later start spun.

## Cause

A final block whose header has not come is a run that begins one above it. That wrapped to 0, and made a run of all heights. A certificate took the same path.

## Fix

No height above `chain.MaxFinalHeight` can be final. Such a checkpoint is an error of configuration, before the disk is opened, and such a certificate fails verification.

Headers of that height needed no change. A real node was given two, and the parent of one. It was restarted, checked, exported and unwound, and was then given a certificate for that parent. Nothing hung or was called damaged.

## Tests

`TestACheckpointAtTheLastHeightIsRefused` and `TestNoCertificateMakesTheLastHeightFinal`. The tester's script failed before the fix, and passes.

## Cost

A rule of the protocol: a peer that sends such a certificate is treated as a forger. A directory that an earlier build has ruined is not mended.

## Review

A tester who did not write the fix gave real nodes checkpoints and certificates at 2^64 - 1, 2^64 - 2 and 2^63, and then checked, unwound, exported and restarted them. The first height was refused. Nothing hung, spun or was called damaged.
