# B5010. A group's status failed as soon as one member had the file with new rules keys

**Fixed.** A member whose file has the journal's own record can build, whichever keys have signed that. This is `keys/10`.

## How it showed

A model, as a tester, followed the runbook for new rules keys, in 4 runs of 4. After the first restart the status said that this member could not build, and advised the file that it already had. The runbook forbids the next restart until the status is clear.

## Cause

A member was unfit while its rules keys were not the journal's, and the journal changed only once a majority had the new file. The last member was then unfit in its turn.

## Fix

Both files give the same keys for blocks, so a member builds with either. The leader commits the new signatures once every member that it hears has the new file. A later record still needs only a majority.

## Test

`sequencer.TestSignersGoOverToOtherRulesKeysAsTheyRestartWithTheNewFile` now has every member lead after each restart.
