# B5316. With the signer's clock ahead of a node's, a block that came late passed for new

**Fixed.** A stale node called an old head fresh again, for a whole `--max-head-age`.

## How it showed

A model, as a tester, found it on real processes. Two nodes were cut off a second apart, and later met. One then answered at a block that was 41 s old as fresh, under `--max-head-age 10s`.

## Cause

A block's age was that by its date, or the time since it came. One that was dated ahead was thus new whenever it came.

## Fix

The node reads the signer's clock from the head that came soonest after its date, and a later block is at least as old as that clock makes it. It begins again at each proof, and at a head that is dated before the last. Whenever that reading makes a new head over a second older than its date does, the node asks for a proof.

The first fix asked only once heads looked half of `--max-head-age` old. A model, as a tester, showed that an error of 20 s that was set right then aged every later block for good (`v-keys/01`).

## Tests

`stages.TestABlockThatComesLateIsOldThoughItIsDatedAheadOfTheClock`, which failed before, and `TestAClockThatIsSetRightAgesNoLaterBlock`, which failed with the first fix.

## Cost

None under right clocks. A clock that is set right can age the next block or two, until that proof has come. Under a wrong one, the age of a block that came before the node's latest proof is still only the time since it came.
