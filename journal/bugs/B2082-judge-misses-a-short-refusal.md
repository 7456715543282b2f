# B2082. The storm's judge took two live statuses for a live node between them

## How it showed

A reviewer of the judge (a model) searched records for a status that a node left and came back to. Real nodes then got 250 blocks, each just after its certificate, and were probed without a pause.
"P27 readyz" broke in 14 checks of 9,276, and "P26 live node refused" in 1 of 1,732. `storm-odd` and `bad-signer` send such certificates a few times in a run.

## Cause

A node refuses from a certificate above its head until the header links the two (P23). That can take a few milliseconds, and moves neither the head nor a saved height.

## Fix

Only -32001 and a probe's 503 are excused, and only if a block above the head is final and the two statuses differ in `best` or `certified`. The node is unchanged.

## Tests

That record passes. The job `selftest` has both lawful cases, and five that must be caught: each without the certificate, each without the header, and another code.

## Cost

None.
