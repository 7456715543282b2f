# Storing facts, and deriving finality

## The problem

A certificate can never be taken back. An operator's *terms* can: the checkpoint, the embedder's rule and the sequencer keys. Release `d759740e` saved the conclusions that it drew from both, and not which they came from.
So a start under other terms had to guess what to take back. A review put 60 of 368 bugs down to this (model-labelled), and most fixes added a field:

- `Backed` and `Unbacked` said which final headers rested on a checkpoint. They were worked out when it was replaced, by which time the certificate could be gone ([B986](bugs/B986-checkpoint-at-a-certified-block.md)).
- A halt was a message, which three places cleared, and `LostHalt`, `CertifiedTwice` and `InvalidInGap` were three ways to bring it back. `db check --repair` looked for some words in the message.
- Keys and rule were changed by one commit and the checkpoint by others, in package `recovery`, by code that wrote as it read.

## The design

| Saved | Derived from it |
|---|---|
| For each run of final headers, the height up to which a certificate names it (`Run.Certified`) | what another checkpoint may forget, whether a conflict is permanent (both by `restsOn`), and which old blocks are not served after a skip |
| One typed `Finding` of a contradiction, with the terms that it may rest on; and `Verdicts` on skipped blocks | the halt: `HaltOf(evidence, terms)` |
| The heights that were spared the rule (`Unruled`) | what a start with the rule must judge |

No start clears a finding. Under other terms it does not apply, and the node compares its certificates, runs and marks again. Only `db check --repair` removes one, with the marks that led to it.

A start is `finality.Inspect`, which only reads and may refuse, and then `Plan.Apply`. One commit moves the directory to the new keys, rule and checkpoint together. All of these rules are in package `finality`.

## What each change gained

| Change | Gain |
|---|---|
| `Run.Certified` | Closes B986. A replaced checkpoint's run is cut back to its certified part, where all of it was forgotten |
| `Finding`, `Verdicts` and `HaltOf` | Five saved fields became two, and no code but the migration reads a message |
| `Unruled` | Two fields became one. One pass over the blocks both marks and pardons, and one function (`storage.Leave`) takes the state off a block, where there were three |
| Undoing a skip whenever something was built before it | Closes [B963](bugs/B963-checkpoint-left-out-after-an-unfinished-skip.md). The old test inferred that from whether block 1 was still on disk |
| One answer to whether the base is held (`History.HeldBase`) | `getBlock` refused a first base that the node offered to peers, which failed a fault test on one seed in forty. Damage to that payload is now repaired too |

`Progress` went from 30 fields to 24. Two things behave differently:

- A node that has halted for good takes no more certificates. It used to if two runs had shown the conflict, and not a certificate by itself.
- A halt on a skipped block is no longer permanent once `blocks/` is lost. The head record has that verdict, so a checkpoint at or above the block ends it, as it does without the loss.

## What it did not gain

**The code is hardly shorter.** The aim was 2,000 lines fewer in five packages. `finality` and `recovery` went from 3,386 lines to 3,256, before any other change.
The review's estimate rested on designs that give up promises:

| Not built | Why |
|---|---|
| A new generation of the state for each change of terms | A node would fetch or replay its state for a new rule or a lower checkpoint. It now keeps that, and judges or links what it has (P65, P69, P87), which is most of `rule.go` and `checkpoint.go` |
| An append-only log of all certificates | Peers can replay one for every height, so it would need the same files by height, and the same job to compare them, as `uncompared.go` |
| No skip for blocks that come too slowly (224 lines) | P82 |
| Switching states by renaming a directory | `state/` may be a mount point, so each state would need a subdirectory, and 40 files name today's layout. One rename already decides the switch: that of the complete manifest in `incoming/`. The files are linked into place after it, again if need be |

A search for dead code found one field. By coverage, the tests of the stages reach all but some fifty branches of the five packages, besides those that pass on an error.

## How it was checked

- The model of certificates and checkpoints passes in every order of four events, unchanged.
- `TestNoMixOfCheckpointsRulesAndSkipsKeepsANodeFromTheTip` is new. On the same 11 of its first 1,500 seeds the old code and the new both refused a sound directory: a start with a rule took a final block for applied, since the state was at that height on a branch that had lost. That is fixed.
- Both versions played 700 such stories with rival blocks and certificates too, and their statuses were compared after each step. They differed in 24. In 13 of those both nodes were halted at every step that differed. In 8 the first difference was that the new one answered sooner after a start, in 2 that it had kept certified headers or a snapshot, and in 1 that it fetched a lost state which the old one replayed.
- The release wrote seven directories for `TestAReleasedDirectoryKeepsItsSkipsHaltsAndVerdicts`: two in mid-skip, three halted, one built on a former checkpoint, and one spared its rule.

Two wrong guesses:

- The first version did not raise the certificate that caused a permanent halt. The head had already left the branch that it ruled out, and peers would never have been told of it. An existing power-cut test failed.
- It also left the last conflicting certificate in the progress as a harmless fact. That could keep a lower one, against the next checkpoint, from being saved. Reading found this, and a test now holds it.
