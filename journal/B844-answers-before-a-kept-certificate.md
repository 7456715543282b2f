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
