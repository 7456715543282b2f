# B13. Clients and tools accepted what they must not

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

- A liar proved every key absent to `tessel get`, by giving block 0 as the latest.
- `SubmitCertificate` reported success on a proxy's 401.
- Blocks that broke an embedder's `Rule` became its head through `tessel db import`.

## Cause

Nothing bounded the age of a proved block. Any JSON without an `error` counted as success. The tools know no rule, and the node trusted whatever had been applied.

## Fix

- `client.Verifier.Get` refuses block 0 unless it was asked for by height or hash. Any old block would serve a liar as well, so `tessel get` refuses a latest block older than a minute, and a finalized one older than a day (`--max-age`).
  Within that age a liar can still choose the block: no proof says which is the latest.
- Package `client` demands HTTP 200 and a result, or an error with a code, and that a certificate's reply names its block. A subscription likewise takes no other message for its start or for an event.
- The progress in `blocks/` records from which height blocks may have been applied without a rule, as by a tool or a plain `tessel node`. A node with a rule applies it to those first.
  It marks any that break it as invalid and leaves them, or refuses to start if one is final and applied.

## Tests

The first cases pass: `TestGetDoesNotBelieveALiarThatEveryKeyIsAbsent`, `TestACertificateThatAProxyRefusedDoesNotCountAsSubmitted` and `e2e.TestAnImportDoesNotGetRoundAnEmbeddersRule`.
Their siblings are `TestGetRefusesAnOldBlockAsTheLatestOrTheFinalized`, `client.TestBlockZeroProvesNothingUnlessItWasAskedFor`, those in `client/nonanswers_test.go`, and `node.TestARuleIsAppliedToBlocksThatWereAppliedWithoutIt`.

## Cost

`tessel get` on a chain that has stopped, or with a wrong clock, needs `--max-age 0`. The first start with a rule reads every block that was applied without one, and answers nothing meanwhile; this has not been timed.

## Review

Someone who did not write the fix read the client's paths, and pruned or damaged blocks that had been applied without the rule. The node passed over those in silence, and recorded that all its blocks met the rule.
It now refuses to start, unless its checkpoint is at or above them (`stages.TestARuleIsNotTakenToHoldForBlocksThatWerePrunedWithoutIt`, `node.TestABlockThatTheRuleCannotSeeNeedsACheckpoint`).
So a pruned directory of a plain node needs a checkpoint before an embedder can take it over.

A second reviewer found that any checkpoint would do for that, even one of another chain, and that it could then be left out. The blocks now count as checked only once the checkpoint has been found on the node's chain
(`stages.TestACheckpointThatIsNotOnTheChainDoesNotVouchForARule`, which failed before). Two limits that the first had noted are fixed as [B101](B101-retired-key-fools-clients.md) and [B102](B102-changed-rule.md).

A third reviewer read how a checkpoint vouches for a rule, ran its tests with `-race`, and found no fault there.
