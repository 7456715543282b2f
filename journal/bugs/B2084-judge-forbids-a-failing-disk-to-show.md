# B2084. The storm's judge blamed a node that saw its disk lose power

## How it showed

A power cut pauses the node, and fails its disk 20 ms later. A reviewer of the judge (a model) saw that the pause can be late: in 189 cuts on busy cores, three nodes answered a call that began after it, by up to 3.7 ms. No alarm came of that.
With the pause left out, and the kill 50 ms after the failure, 167 cuts broke four rules: P16, P17, P26 and P33.

## Cause

The judge let such a node halt and exit, but not refuse a read or report an unreadable file.

## Fix

Between the cut and the kill, a node may report damage, and refuse with -32001 if it says that its disk has stopped answering. Its answers are judged as before. The node is unchanged.

## Tests

That record passes. The job `selftest` has three lawful cases, and four that must be caught: each after a cut of the network instead, and a refusal for another reason.

## Cost

None.
