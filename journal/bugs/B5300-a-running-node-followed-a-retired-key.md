# B5300. A running node that had `finalHeight` still followed the retired key

**Fixed.** It undid true blocks, and answered the thief's values as fresh.

## How it showed

A model, as a tester, found it on real processes (`keys/01`). A live node had the record with `finalHeight` N, and its only peer hid the certificates. The retired key signed three heavy blocks below N, and the node left 20 true blocks for them, in 4 runs of 4.

## Cause

`finalHeight` was read only for proofs of freshness, and once when the record came. A node that had been live needed no further proof, and neither fork choice nor the rule for answering asked about the head's key.

## Fix

The rule for answering asks for each picture: a head whose key `finalHeight` has retired gives no answer, unless it is the certified block at that height. Such a head also costs the node its proof. That replaces the restart of the stages which a new `finalHeight` used to cause.

A refusal alone would still let the thief undo true blocks. So a header of a retired key is not taken if it outweighs a head of a later key. A node on a losing branch of the new key still finds the true one, since the headers from a certificate rule out its head first. The first fix let any higher certificate lift the rule, and a model, as a tester, got round it with a true one whose headers it withheld (`v-keys/05`). Changing the order of the tree itself was rejected: the applier, the high-water mark and the relay all compare by weight.

## Tests

`stages.TestARetiredKeyTakesNoHeadFromALaterOneThoughTheCertificatesAreHidden` and `stages.TestAHeadWhoseKeyIsRetiredGivesNoAnswerAndItsProofNoLongerCounts`. Both failed before, as `TestACertificateThatIsNotLinkedLetsNoRetiredKeyTakeTheHead` did with the first fix. `TestACertifiedChainWinsThoughItsBlocksOfTheRetiredKeyOutweighTheHead` holds the way out. In the tester's script the node now stays live on the true chain. That script must force its records at the thief's node, which has no proof.

## Cost

A node below a rotation that `finalHeight` has passed refuses even with `--allow-stale-start`, where it used to answer as stale.
