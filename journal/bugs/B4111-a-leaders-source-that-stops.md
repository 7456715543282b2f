# B4111. A group with `--from` signed nothing while its leader's source had stopped following

**Fixed.** A leader whose source has had no new block for 15 s passes the lead on.

## How it showed

A tester (a model) found it by reading, and then showed it, before any release. One standby's source had three more blocks. The leader's still answered, and nothing was signed in two minutes.

## Cause

Only a source that failed a call made a leader give way.

## Fix

`Signer.awaitSource`. A member cannot tell this from an idle sequencer, under which the lead now goes round, with a warning each time. Asking the standbys for their sources' heights would be quicker, and was not built.

## Test

"carries on when the leader's source has stopped following", in `e2e/evm/signer.test.js`. It fails without the fix.
