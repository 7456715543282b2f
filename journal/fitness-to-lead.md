# Who should lead a group of signers

## The problem

Raft gives the lead to any member that votes. The sequencer gave it up only for failures that it knew, and testers (models) found others:
[B1050](bugs/B1050-hung-segment-signature.md), [B1051](bugs/B1051-lead-without-a-sequencer.md), [B1052](bugs/B1052-hung-program-keeps-the-lead.md) and [B1053](bugs/B1053-cut-off-leader-keeps-the-lead.md).
In each the status stayed healthy. The options below were weighed by reasoning, and not measured.

## What was chosen

A member keeps the lead only while it shows that it can build, and the status reads the same evidence. Each member's report, which the others ask for every second, also has its *standing*:
whether its node has peers, its best header and certificate, a challenge that waits, and any block that its genesis disowns. An earlier release ignores that field.

| Question | Rejected | Chosen |
|---|---|---|
| How long may a leader's program stay away? | A fixed lease. If every member needs longer for a block, each is deposed before it seals, and the chain never moves | 20 s, or 8 s past the time given to `Begin`, or twice what it took last time. It ends only if another member is fit |
| Who is the heir? | Always a fit one. A key is tried only by a leader, so two members that look fit could pass the lead between them for ever | A fit one, unless the lead has come back within 30 s. Then it goes round in order |
| When must a new leader's node have heard its peers? | Always. A failover would then depend on the pins | Unless a majority is current |
| What makes a member current? | Having heard a leader's report. That lags by a second, and a paused leader's is old | Having committed an entry beyond the bound that it learnt at its start |
| Where are signatures and parents checked? | In every replica. A member with an older genesis file or release would then diverge | At the proposer. Members do not lie |
