# A node's health

**The problem.** Testers (models) found nodes that were ready when they should not be, stale when they need not be, and told their operators nothing: [B3080](bugs/B3080-hung-disk-lets-the-refusal-lapse.md), [B3081](bugs/B3081-doctor-finds-nothing-on-an-unready-node.md), [B3082](bugs/B3082-hung-loop-stays-ready.md), [B3083](bugs/B3083-missed-rotation-reports-health.md) and [B3084](bugs/B3084-wrong-clock-makes-a-fleet-stale.md).

## Whose time the 10 s are

The refusal for a heavier chain lapses so that a withheld chain cannot stop a node. It is a defence against peers, so only their time should count.

| Option | Why not |
|---|---|
| Renew it while a commit is under way | A node at the tip commits all the time, so a withheld chain would never lapse |
| Stop it only while the saver is busy | It misses a hung applier or read, and a paused process |
| **Stop it while any job of the stages is over 0.5 s old, or the saver is busy, and never charge the time by which its own timer is late** | Chosen. The fetcher holds downloads back from 0.5 s too |

A budget that peers have used up can stay empty for long, so a job that hangs for 6 s brings the refusal back. With 0.5 s there, a slow disk would make readiness flap.

**What failed.** The first version woke all the stages four times a second. That woke the fetcher too, and a simulated catch-up on a slow disk then failed its test on one seed. The timer now only keeps the books.

**A loop that hangs** is watched from outside. The watchdog counts its own ticks. By the clock, a process that had been paused would be stale for a moment on waking. It marks answers as stale and does not refuse, since they are still right for their block.

## Staleness

One function, `Config.Staleness`, gives the reason, and `Status.Unready` words it for both `/readyz` and `doctor`. `not-ready` is added even beside other findings: leaving it out when "some problem explains it" would let an unrelated one hide the cause.

**Proofs against dates.** A proof excuses only the head's date, never the time for which the node has held that head. So on a chain that has stopped no proof could help, and none is asked for. Had every stale node asked, a whole fleet would go round all its peers for as long as an outage lasted.
A node asks halfway through the last proof's life, so it is stale only between a large step and its first proof.

In a simulated fleet of 4,000, with links that only delay, all nodes asked at the same instant and had a proof within two blocks. They sent 57,353 messages, or 14 each. The signer's node exchanged 109 kB with its 61 peers, and the signer itself signs the same 32 bytes as ever (`freshness.TestAFleetThatAsksAgainCostsTheSignerLittle`). At the default that recurs every 30 s.

**`maxFinalAge`** goes by the highest final block whose header the node has held, since a certificate has no date. Only the finality key chooses that block, so a thief's dates do not enter. With no certificate it is the first block: excusing a chain that has none would excuse a thief who hides them all.

## Peers with other keys

The only evidence that crosses a rotation is a certificate, so the connection must stay. A list of keys is unsigned, and moves only a finding.

- **Keeping such peers unmuted** would give a stranger signature checks without end.
- **A fixed number of places for them** could be filled by the thief. They are instead the first to lose an inbound slot, and lose an outbound one after 10 s if there are others to dial.
- **A muted peer does not count as heard** for a signer's `isolated` and `settling`, since no rival's header could come through it.
- **A wrong guess:** that muting on a bad signature was enough. Late nodes that stand still send none. They used to hang up, and now kept all the slots of the signer's node, so that the one other updated node got no block (`core.TestTheBlocksOfANewKeyReachTheOneUpdatedNodeThoughSlotsAreFull`). The first cure had a node also mute peers whose keys lack the one that signed its head. That missed lists of which neither continues the other, and a signer then took a pin that had muted it for one that heard it (`sequencer.TestALoneSignerLosesNoBlockThatItsPinRefusesUntilItIsUpdated`).
  Now whoever mutes says so, and the other does the same. The notice is the old `Goodbye`, so a node of `28fb20fa` hangs up as it always did.
