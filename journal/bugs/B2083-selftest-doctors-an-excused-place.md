# B2083. The judge's self-test could doctor an event that a rule rightly excuses

## How it showed

The self-test doctors the middle one of the events that fit. A reviewer (a model) doctored up to 600 of them for each rule, in four records. These were not caught:

| Rule | Places | Why |
|---|---|---|
| "P40 head fell", "P36 finalized fell", "P27 stale" | up to 1 in 100 | a process's first status, or a head that finality had ruled out |
| "P73 a lower block named as final", "P32 final block undone" | 1 in 470 | a follower had yet to hear of finality |
| "P41 not live long after its last fault" | all, in a record without the self-test's last blocks | the heaviest block was older than that fault, as an invalid one can also be with them |

Also, up to 7 events in 5,000 gave a follower the block that it was at. Dropping such a one at the tip would have changed nothing.

## Cause

The events were chosen by their own fields, and the rules also look at what came before.

## Fix

A call fits only if its process has been live at the same head, and a follower's event only if it knows of finality, or brings the tip for the only time. For P41 the fault is dated first. No rule has changed, and no doctoring is gone.

## Tests

The same survey, with up to 700 places for each rule in three records, finds none that is missed.

## Cost

None.
