# B1052. A leader that hung in its own program kept the lead

**Partly open.** A committed invalid block, or a heavier header whose payload nobody has, stops the chain until an operator acts.

Kind: stop. Promise: P91.

A committed invalid block, or a heavier header whose payload nobody has, still stops the chain until an operator acts.

## How it showed

Reports `leads/08`, `K17`. Found by a tester (a model) on real processes. Execution hung after `Begin`. No block came, and the status named no problem (P91).

## Cause

Only the sequencer's own waits were timed.

## Fix

A leader holds a lease, which each call renews: for 8 s beyond the time given to `Begin`, or else for 20 s. Once that has run out the status says so, and the lead goes to a fit member. [The design](../fitness-to-lead.md) has the options.

The other two parts of `K17` have no safe fix.

- **An invalid block.** In one history the block breaks a rule that every node has. In another the members' nodes alone have been given a wrong rule, which rejects a block that they have already published, and the network keeps that block.
  Peers do not report verdicts, so the members see the same in both. To go on would replace a valid confirmed block in the second (P90). A majority of the members' nodes is no evidence, since they run one program. The guide also promises that none builds until `AllowRivals` (N75), which `TestACommittedInvalidBlockIsGivenUpOnlyIfThatIsAllowed` holds.
  A leader that gives up such a block by itself was tried. It passes the test that is expected to fail, and fails that one.
- **A heavier header.** In one history nobody has its payload. In another it is of a confirmed block that [a majority has lost](B1044-old-disks-sign-rivals.md), and its holder is paused. They look alike for as long as that pause lasts, and to go on would sign a rival in the second.

## Tests

`TestALeaderWhoseProgramHangsSaysSoAndLosesTheLead` was seen to fail without the fix. `TestProgramsThatTakeMinutesForEachBlockStillMakeAChain` holds that slow programs go on. `TestAGroupGoesOnByItselfAfterABlockThatEveryNodeFindsInvalid` is expected to fail.

## Cost

A program that stays away for over 20 s without telling `Begin` may lose the lead, and one block's work, before its lease has grown.
