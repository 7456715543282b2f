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
