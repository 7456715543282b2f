# Signers stop at every block that their journal lacks

**The problem.** Signers that had restarted took their node's head for blocks that they had lost. A thief's or a second signer's blocks look the same, so they left confirmed blocks with no command
([B5000](bugs/B5000-signers-left-their-blocks.md)). [The last fix](adopting-blocks.md) kept that move and guarded finality, and four more bugs followed from it. Eleven places decided whether to build, move or stop.

**The rule.** `outlook.parent`, a pure function, chooses the parent at a takeover and before each block. It is the journal's tip. If that lacks a final or an adopted block, it is that block, or a descendant which the journal has.
Beside a better block that the journal lacks, the signers stop, and name `adopt` and `overrule`. Whether they have restarted is no input.

## Options

| Option | Result |
|---|---|
| As `695a081f`: after a restart, take any heavier head | In a reviewer's random test with thefts, it left confirmed blocks in 125 of 150 stories (fake clock) |
| After a restart, take only descendants of the tip | Built by that reviewer, and left none in those stories. But signers still confirm blocks on a thief's *child*, which the revocation gives up. After a restore that child can be a rival of lost blocks. It also needs to know of a restart, which was wrong twice (`Solo.Restarted`, and a move to a final block) |
| **Stop at every block that the journal lacks** | Chosen. It needs no notion of a restart, so `Log.Restarted`, `Config.Reopened`, `isOvertaken`, `mayHaveLeft` and `takeBackUnwind` went |
| Stop with an empty journal too | Not built. Such a journal has no block to leave, and a lone signer whose supervisor gives it an empty disk would stand still with nobody attending. `CheckSigned` holds finality back there |

## Does it stop a chain that nobody attends to?

Only a journal that lacks a published block stops, and a block is published only after a majority has saved it. A member that starts does not vote until it has caught up, so one old or empty disk of three loses nothing.
It takes a majority on old disks, a release, a lone signer's old journal, a certificate forced for another signer's branch, or another holder of the key. An operator causes the first four, and a running group already stopped at the last.

`TestSignersLeaveNoConfirmedBlockByThemselves` fails if the signers stop while nothing is lost or stolen. The storms of the outside check give no `adopt`, and pass as they were, with their power cuts and their minorities on old or empty disks.

## How `adopt` moves the tip

The first plan had the command commit a move and then settle the block. But a move makes a restarted group *current*, which ends its wait for the other members' nodes. An operator who adopted too early a block would then have had rivals of later ones signed.
So the command only settles the block, in one entry of an existing kind. The next takeover finds that the tip lacks it, makes its usual checks, and moves. That also survives a crash or a change of leader between the two.

## What the random test found in this change

- With a restore *and* a thief's rival, the lost blocks are off the nodes' chain, and a node gives blocks by height only from its own. The signers cannot replay them, so the error asks for a certificate.
- A second theft below an adopted block made that look lost. The publisher now asks the node for it by hash. Its first form let a group sign on for ever beside a certificate for another branch, which an older test caught.

## What it costs

- After a restore or a release that has lost blocks, the chain waits for one command. Before, only finality did.
- An adopted block is settled at once, so no `Unwind` passes it. Before, an operator could wait for the parent chain.
- A forced certificate for another signer's branch takes the signers to the certified block only. Any above it need `adopt`.
- While a member of `695a081f` leads, it still makes the old move.
