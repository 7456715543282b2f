# B863. A fix overwrote a file of tests, and so deleted a test of B08

## How it showed

Found by the review of [B722](B722-signing-on-an-isolated-node.md). `node.TestAStaleStartThatHasLostAFileWaitsForAPeerOnlyIfItKnowsOfOne`, which [B08](B08-answers-from-the-past.md) names, was gone.

## Cause

The fix of B722 wrote its own tests to `node/hearing_test.go`, which existed already.

## Fix

The test is back, in `node/stale_hearing_test.go`.

## Tests

The restored test passes. The names of all tests at `3a38e88a` were compared with those at `5635544c`. The only one that is gone is `TestANodeThatStaysWithoutPeersDelaysOneBlockOnly`, which B722 replaced and names.

## Cost

None.

## Review

A tester who did not write the fix compared the restored file with the one that was overwritten, and they were the same. The test passes. It has since gained one line, which makes its new block final, as a later fix of B08 requires.
The comparison of names was repeated, with the same result. From `5635544c` to `13df39dc` and a few commits beyond, one more name is gone: that fix of B08 turned `TestTheTwinOfANodeThatIsShownALighterBranchAnswers` into `TestTheTwinOfANodeThatIsShownALighterBranchAnswersOnceThatIsFinal`. Only names were compared, and not what the tests check.
