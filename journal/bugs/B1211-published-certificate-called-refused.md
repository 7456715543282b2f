# B1211. A node that stopped called a certificate refused, though it had published it

## How it showed

Found by the lead engineer (a model), by reading, in the work on [B1210](B1210-reorg-during-certify.md). The manual says that `-32000` saves and publishes nothing.

## Cause

The RPC turned every error of a submission into `-32000`.

## Fix

An interruption after the node has taken the certificate gives `-32006`.

## Tests

`TestASubmissionThatIsCutShortIsNotCalledARefusal`.

## Cost

None.
