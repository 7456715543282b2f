# B1053. A leader kept the lead though its node had no peer

## How it showed

Reports `signers/05`, `reports/10`. Found by testers (models) on real processes. The leader's node had lost its peers, or had never had one. No starting node went live, and the status named no problem (P88).

## Cause

Each abandoned block began a new reign, and with it the 10 s of patience. A node that has never known another does not call itself isolated.

## Fix

The member keeps that time, and an abandoned block ends no reign. A node with no peer lacks contact if another member's has some. The status names either case after 10 s, on standbys too.

## Tests

`TestALeaderWhoseNodeIsCutOffLosesTheLeadThoughItAbandonsBlocks` was seen to fail without the fix.

## Cost

None.
