# B2082. The storm's judge took two live statuses for a live node between them

## How it showed

A reviewer of the judge (a model) searched records for a status that a node left and came back to. Real nodes then got 250 blocks, each just after its certificate, and were probed without a pause.
"P27 readyz" broke in 14 checks of 9,276, and "P26 live node refused" in 1 of 1,732. `storm-odd` and `bad-signer` send such certificates a few times in a run.

## Cause

A node refuses from a certificate above its head until the header links the two (P23). That can take a few milliseconds, and moves neither the head nor a saved height.

## Fix

Only -32001 and a probe's 503 are excused, and only for a certificate that can have caused them. It names a descendant of the head. The first status has neither it nor a linked header for it, and the second has the certificate. The node is unchanged.

The first fix was wider. It excused a refusal whenever any block above the head was final and `best` or `certified` had changed, which on a busy chain covers a refusal that has no cause.

## Tests

The job `linked` is that experiment. In 30 runs on a busy machine the wide rule excused 145 refusals, and the narrow one excuses the same 145. `records/` keeps one such run, which the judge from before either fix blames.
The job `selftest` has three lawful cases, and eleven that must be caught. The wide rule let eight of those pass: the certificate had not reached the node, it was there already, the header was, or the new certificate was for the head itself.

## Cost

None.
