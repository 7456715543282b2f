# B5313. A machine that had been suspended answered as fresh after it woke

**Fixed.** That lasted for up to `--max-head-age` of running time.

## How it showed

A model, as a reviewer, found it by reading (K4). A test on a simulated clock, whose wall reading jumps while its monotonic one stands, then showed it. A model, as a tester, showed it on a real process whose monotonic clock it held still, and that script now passes. No real machine was suspended.

## Cause

The ages of proofs and sightings went by Go's monotonic clock, which stands still during a suspend.

## Fix

`liveness.Sleep` compares the two clocks whenever an age is asked for, and adds any jump of the wall clock to the ages that span it. That needs no call that only Linux has, and also covers a virtual machine whose clock is set when it resumes.

The first fix also added a jump to every block that was unfinal then. A model, as a tester, showed that a clock which was set a day forward left the node stale for a whole finality lag (`v-keys/04`). For a final block, sleep now counts only from when it was final.

## Tests

`stages.TestTimeAsleepCountsTowardsTheHeadsAge`, which failed before, and `TestAClockThatIsSetRightAgesNoLaterBlock`.

## Cost

A wall clock that is set forward counts as sleep. By more than `--max-head-age`, that makes answers stale until a proof has come; by more than `maxFinalAge`, until the next certificate.
