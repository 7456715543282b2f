# B1572. A conflict of certificates halted only the nodes next to it, and the rest went on answering

## How it showed

A tester (a model) that checked a record of calls saw it in each run of report `t-record/02`. Two nodes came back from a cut with a certificate for a dead branch. They and their neighbours halted, but another node was still live, once after 70 s.
P38 says that conflicting certificates halt a node, and the guide to launching that they halt every node.

## Cause

A node passed on only its highest certificate, and only to peers that had none as high. So the lower of the two went one hop.

## Fix

A node that a peer's certificate has halted sends both to all its peers, one every 2 s, for as long as it runs. Released nodes already check such a certificate, and halt, but do not pass it on.

A lower certificate that an operator forces on one node still halts only that node. Nobody has answered on it, and one emptied directory mends the mistake. A conflict with a node's own checkpoint is not spread either.

## Tests

`node.TestAConflictOfCertificatesReachesNodesBeyondTheOneThatMeetsIt`, with the two at one height and at different ones. It was seen to fail without the fix.

## Cost

Availability: once the finality key has contradicted itself in public, the whole network now halts, where a part of it could go on by luck. An emptied node halts again while any node that spreads the conflict is running, unless it has a checkpoint above the conflict.
A node that restarts stays halted, and spreads it again only if a peer brings it again.
