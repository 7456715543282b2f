# B1052. A leader that hung in its own program kept the lead

**Partly open.** A committed invalid block, or a heavier header whose payload nobody has, still stops the chain until an operator acts.

## How it showed

Reports `leads/08`, `K17`. Found by a tester (a model) on real processes. Execution hung after `Begin`. No block came, and the status named no problem (P91).

## Cause

Only the sequencer's own waits were timed.

## Fix

A leader holds a lease, which each call renews: for 8 s beyond the time given to `Begin`, or else for 20 s. Once that has run out the status says so, and the lead goes to a fit member. [The design](../fitness-to-lead.md) has the options.

The other two parts of `K17` were left as they are. A rule may be wrong on every member's node at once, and a heavier header may be of a block that some node has answered from. Going on in either case risks a rival, so an operator decides.

## Tests

`TestALeaderWhoseProgramHangsSaysSoAndLosesTheLead` was seen to fail without the fix. `TestProgramsThatTakeMinutesForEachBlockStillMakeAChain` holds that slow programs go on. `TestAGroupGoesOnByItselfAfterABlockThatEveryNodeFindsInvalid` is expected to fail.

## Cost

A program that stays away for over 20 s without telling `Begin` may lose the lead, and one block's work, before its lease has grown.
