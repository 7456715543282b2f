# Signers settle only what they have signed, or an operator has adopted

Signers now [stop at such blocks](signers-only-extend.md), so this rule is left only for an empty journal.

**The problem.** Signers that may be on old disks must carry on from their nodes' head, or they would replace blocks that they had confirmed. A thief's blocks look the same, and a watcher made those final
([B4200](bugs/B4200-restart-beside-a-thief.md), [B4201](bugs/B4201-thiefs-child-of-a-moved-tip.md)). Three fixes had narrowed the cases in which signers carry on, and each left another.

**The rule.** `Settle` succeeds only if the journal holds the block, and every ancestor that is neither settled nor final. It holds only blocks that the signers made, and keeps them until they are final. `tessel group adopt` is `Settle` without that check.
While one waits, a held block below it is settled only if no earlier move can have left it ([B4400](bugs/B4400-thief-revived-unwound-blocks.md)).
So the rule does not ask how the signers came to a foreign block. Building on one can be undone by a forced record, and only finality cannot.

## Options

None but the last was built.

| Option | Result |
|---|---|
| Stop and ask beside any block that the journal lacks | With a majority the chain must go on by itself. A restored group would stand still, though nothing promises that its finality goes on unattended |
| Stop only beside a *rival* of the journal's blocks | A lost `Unwind` looks just like that, and a thief can sign a child |
| Settle only blocks that the journal has signed | Their own next block would make the thief's final with it. The rule must cover the ancestors |
| Record the fork in the move's entry, and the agreement in another | Two new kinds of entry, which members of `28fb20fa` skip. The journals that exist would have no such record |
| Excuse a new or empty journal | A group that has lost its disks, or is founded beside a thief, would have the bug again |
| Let `overrule` give the agreement | An operator who copied `overrule HASH` to be rid of a thief's block would adopt it, if a restart came between |
| `settle --force` | The flag would find its way into a watcher's script |
| **Read the journal's gaps, and let the settled block record the agreement** | No new entry, file or format. It holds across restarts and leaders, and for journals of `28fb20fa` |

## What it costs, and what stays

- After a restore that lost blocks, or a move to new signers, finality waits for one command. Meanwhile journals grow and nodes cannot prune, and after `maxFinalAge` their answers are stale. A restart that loses nothing needs no command.
- The wait is no `problem` in the group's status, which is about whether blocks go on, and which runbooks wait on. It has a line and a metric of its own.
- An adopted block is settled, so no `Unwind` passes it. To keep that freedom, adopt it only once the parent chain has it.
- An operator who adopts a thief's block loses what the bug lost. The command names one hash, so it covers nothing that the thief adds later.
- Signers still confirm blocks on top of a thief's, and the revocation gives those up.
- With `NoJournal` there was no check, until [B5008](bugs/B5008-no-journal-settled-anything.md). The rule does not bind a watcher of `28fb20fa`, or `Watcher.Finalize`, which do not settle.
