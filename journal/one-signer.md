# One signer

Package `sequencer` was two signers. About 45 lines asked which it was, and a lone signer had its own start, its own check of the node, its own list of unconfirmed blocks and its own way of handing them over. Every new rule, such as [the rules record](rules-record.md), would have been written twice.

## The design

A lone signer's journal is behind `journal.Solo`, a log whose one member always leads. It takes over, checks its node, commits and publishes by the code of any leader.
What is left is in `alone.go`, and follows from its caller, which need not call `Lead`, and from having nobody to pass the lead to:

| A leader of a larger group | A lone signer |
|---|---|
| takes over in `Lead` | takes over in `Open`, which fails if it cannot |
| steps down at any failure | keeps its head, and tries again at the next call. It signs up to 64 blocks while its node is down |
| is in doubt about its journal after a majority's restart | is in doubt before every block, since no election keeps out a second signer |
| is bound by an `Unwind` at once | takes one back at `Open` if no block has followed |
| forgets what its node has finalized | forgets when its caller says so too |

`Node` has no optional methods. A wrapper that lacked `Certificate` silently kept certificates from a cut-off member, which then filled its disk.

## Options

| | Result |
|---|---|
| Give a lone signer a member's behaviour in all five rows | Perhaps 100 lines fewer. But programs of `28fb20fa` rely on each row, and about twenty fault tests hold them (by reading) |
| **Share the rules, and keep the behaviour** | The tests of both kinds pass, with changes to three fake nodes only |

## Wrong guesses

- A committed `Unwind` seemed the better rule for both. The outside check then saw a lone signer open below a confirmed block. Its caller may have died before it went back itself, and has no `Lead` to tell it.
- A member refuses a node that names no neighbours. A lone signer must not, since its node may be upgraded after it.
- The file that marks an unclean stop seemed to replace taking the last entry out of the state at `Open`. But older releases wrote no such file for a lone signer, and that unwinding is also what finds a migrated state's lost history.

## What could not be deleted

The package has about 2,400 lines more than at `28fb20fa`, most of them for the rules record, settling and overruling. Each of these was looked at again, and stays.

| | Why |
|---|---|
| `alone.go`, 290 lines | The five rows above are documented behaviour of `28fb20fa` |
| The comparison of the members' genesis files, about 200 | A chain with no rules keys has no other way to rotate. Without it at least eight tests fail, among them those of [B1350](bugs/B1350-unheard-members-count-as-agreeing.md) |
| The walk down a node's headers in `ruledout.go`, 15 | An engine without `BlockAt` is otherwise left on a branch that finality has ruled out, and two tests fail |
| What names programs older than `28fb20fa`, about 25 | It only refuses them, or opens what they stored |

`Group` had 98 methods, and now has 25. Elections, the lead, handovers, surveys, recovery and the operator's commands each have a type, which is given the parts that it uses.
