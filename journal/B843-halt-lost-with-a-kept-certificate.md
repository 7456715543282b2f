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
