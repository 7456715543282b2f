# B844. A node answered for a moment before it compared a kept certificate

## How it showed

Found by a tester of the fix of B505, on real processes, against P23 and P38. A node that had kept a rival's certificate was given a lower checkpoint. It linked down, gave up to 10 answers with fsyncs of 50 ms, and only then halted.

## Cause

It was live once the run in memory reached the checkpoint. The comparison waits until that run is saved.

## Fix

Until its first checks are over, a node refuses queries while its first run holds a height for which the start found a file of certificates. Those are compared before any that peers send, and once each, so no peer can prolong that.

## Tests

`stages.TestAStartComparesAKeptCertificateBeforeItAnswers` fails without the fix.

## Cost

Such a start takes a commit and some reads longer. A certificate whose header is damaged, or in a gap that is filled later, is still compared while the node answers.

## Review

A tester who did not write the fix had a real node link down to a lower checkpoint over a kept rival, with fsyncs delayed by 0 to 50 ms. It halted and gave no answer in 66 starts of 66. The program from before the fix answered in only 2 of 66, so that is weak evidence. The test fails without the fix.
A node that had built nothing gave no answer either, in 6 starts with a lower checkpoint and 6 with none. A true certificate did not keep a node from being live, and nor did a damaged file.
