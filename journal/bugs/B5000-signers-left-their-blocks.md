# B5000. Signers left their confirmed blocks for another signer's branch, or built on it

**Fixed.** They stop at every block that their journal lacks, until a command names it. This page covers `again/01`, `again/02`, `again/07`, K1, K2 and the part of K3 that is about `Watcher.Finalize`.

## How it showed

A model, as a tester, saw each on real processes, in 3 runs of 3.

- `again/01` (K1): a group stopped beside a heavier foreign branch. Two members restarted, and it left 20 confirmed blocks for that branch. One restart did the same to a lone signer.
- `again/02` (K2): a running group that had just unwound to the final block built on a thief's blocks.
- `again/07`: after `overrule` of an invalid block, a running lone signer left its blocks for a thief's branch.

A watcher that signs with `Finalize` asks no signer, so it made the thief's blocks final with the signers' next one (K3, by reading).

## Cause

A takeover could move to the node's head if the journal might be old. Three tests guessed whether it might, and each guessed wrongly in some case. Where they were right, a thief's branch still looks like a lost one.

## Fix

See [signers-only-extend.md](../signers-only-extend.md), which has the costs too. It also ends [B4441](B4441-revocation-without-a-certificate.md).

## Tests

`sequencer.TestSignersStopBesideEveryBlockThatTheirJournalLacksUntilACommandNamesIt` has these stories and three more, alone and in a group, with and without a restart, and with either command.
`TestSignersLeaveNoConfirmedBlockByThemselves` draws 200 stories of thefts, restores, lost files, unwinds and certificates. `e2e.TestRestartedSignersStopBesideAForeignBlockUntilItsKeyIsRevokedOrItIsAdopted` runs real processes.
