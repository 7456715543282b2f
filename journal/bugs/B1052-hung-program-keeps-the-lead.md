# B1052. A leader that hung in its own program kept the lead

**Fixed.** Such a leader loses the lead. A signer checks `Config.Rule` before it signs, and beside an invalid block or a heavier header it stops, names that, and takes one command.

## How it showed

Reports `leads/08`, `K17`. Found by a tester (a model) on real processes. Execution hung after `Begin`. No block came, and the status named no problem (P91).
The same report had a committed invalid block, and a heavier header whose payload nobody has. Each stopped the chain until a member was restarted twice, with and without `AllowRivals`.

## Cause

Only the sequencer's own waits were timed. It did not know the nodes' rule.

## Fix

A leader holds a lease, which each call renews: for 8 s beyond the time given to `Begin`, or else for 20 s. Once that has run out the status says so, and the lead goes to a fit member. [The design](../fitness-to-lead.md) has the options.

A block that `Config.Rule` refuses is never signed. What remains needs an operator, so P91 now says so, and [`tessel group overrule`](../signing-rules.md#overrule) replaces `AllowRivals`:

- **An invalid block.** In one history the block breaks a rule that every node has. In another the members' nodes alone have a wrong rule, and the network keeps the block.
  Peers do not report verdicts, so the members see the same in both. A leader that gives up such a block by itself was tried, and replaces a valid confirmed block in the second (P90).
- **A heavier header.** In one history nobody has its payload. In another it is of a confirmed block that [a majority has lost](B1044-old-disks-sign-rivals.md), and its holder is paused. They look alike for as long as that pause lasts.

## Tests

`TestALeaderWhoseProgramHangsSaysSoAndLosesTheLead` was seen to fail without the lease. `TestProgramsThatTakeMinutesForEachBlockStillMakeAChain` holds that slow programs go on.
`TestABlockThatTheRuleRefusesIsNotSignedAndTheChainGoesOn`, `TestASignerStopsAtAnInvalidBlockAndGivesThatUpUnlessItIsSettled` and `TestASignerStopsAtAHeavierHeaderAndOutweighsOnlyTheOneThatIsOverruled` hold the rest, for a group and alone.
They replace a test that wanted the group to go on by itself.

## Cost

A program that stays away for over 20 s without telling `Begin` may lose the lead, and one block's work, before its lease has grown. The rule runs once more for each block, before its commit.
