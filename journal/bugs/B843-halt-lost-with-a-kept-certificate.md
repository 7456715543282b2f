# B843. Damage to `blocks.certificates/` ended a halt, and `db check` did not see it

## How it showed

Found by a tester of the fix of B505, on real processes, against P19, P38 and P72. A node had halted on two certificates for a height below its first header. With one bit of `blocks.certificates/0` flipped, or the directory deleted, it was live under another checkpoint. `db check` found nothing, and nothing removed the file.

## Cause

A new checkpoint has the evidence of a halt judged again, and only one of the two certificates was in the progress. The check never read the directory.

## Fix

The progress has `CertifiedTwice`, which halts the node under any terms. `blocks.tail` already keeps a halt if `blocks/` is lost. The check reads every file. A damaged one is reported like any other damage to the store, and removed.

## Tests

`stages.TestAHaltOnTwoCertificatesOutlastsTheLossOfTheKeptOne` and `offline.TestCheckFindsDamageToKeptCertificatesAndRepairEndsIt` fail without the fix.

## Cost

One more field. A certificate that has contradicted nothing yet is still lost with its file, and a file that is deleted whole is not missed.

## Review

A tester who did not write the fix tried it on real processes, once each. The node stayed halted under two other settings of the checkpoint with the file flipped, cut short or emptied, and with the directory deleted: alone, with `MANIFEST`, `blocks.tail` or all of `blocks/`, or with an older `blocks/`.
`db check` reported each damaged file and left it, and `--repair` or the node removed it. A node whose damaged file had held a true certificate was live. The program from before the fix lost the halt, and both tests fail with it.

**A halt on two certificates can still be lost, with no damage**, against P38. A node with no blocks was sent certificates for blocks 12 and 20 and for a rival of 12, and halted. Under a checkpoint at 70 it was live, in 3 runs of 3, also if its first checkpoint was at 5 or 12.
It stayed halted if there was no certificate for 20, or if the new checkpoint was at 5. By reading, `CertifiedTwice` is set only if the first certificate was in a file. Here it began a run with no headers, which `beginWith` drops. The program from before the fix does the same.
That is [B847](B847-halt-lost-with-its-runs.md).
