# Not overrunning a thin downlink

*This is about the first relay. [relay-stream.md](relay-stream.md) says what replaced it.*

**Decision.** A node whose downlink is the bottleneck gives its later chunks appointments, in the offers that it already sends.

All figures are simulated, on 300 nodes with chunks in datagrams, p50 / p99 in ms. *Thin* is a network in which a tenth of the nodes have 15 Mbit/s down and 3 up.

## The problem

Twenty parents push 71 chunks within 100 ms, and a 15 Mbit/s link takes 670 ms for them. With a queue of a second those nodes were at 730 to 750 ms, which is their floor.
With the usual 100 ms they were at 960, and with 30 ms at over 1,000. Each sender backs off by itself, but none knows of the others, and what the queue drops comes back after the link has stood idle.
Only the receiver knows the sum.

## Steps

Seed 1. Each row includes those above it.

| | Reference | 30 ms queues | Thin |
|---|---|---|---|
| As it was | 191 / 337 | 190 / 357 | 243 / 961 |
| Appointments counted back from the usual finish; rate from the quickest 24 chunks | 202 / 331 | 223 / 360 | 311 / 952 |
| Counted forward from the first chunk; rate from the bytes of the quickest 8 | 193 / 329 | 190 / 332 | 213 / 865 |
| A parent that is done is not expected before its appointment | 190 / 331 | 192 / 332 | 231 / 764 |

The first version made two mistakes. Wide nodes, whose chunks come no faster than they are supplied, took that for their link's rate and then held themselves to it, which delayed their children.
And after an overflow a few repairs complete many chunks at once, so the thinnest links looked 2.5 times as fast as they were. Counting bytes cures the second. A short run cures the first, since it can only err upwards.

The third row was a rule of the repair that we had forgotten: a chunk is overdue soon after its parent has the whole block. Thin nodes pulled up to 44 chunks that were merely waiting their turn.

| Also tried | |
|---|---|
| Give appointments in order of expected arrival, not diff first | Thin 813 against 765; all links at 20 Mbit/s 885 against 950 to 974. We kept the diff first, as thin nodes among wide ones are the commoner case |
| First those stripes that have subscribers | No difference |
| Never move a stripe that has an appointment | No difference |
| Send everything at once to a child that says it is short | It overflows just when it can least afford to. Without it, thin was 754 and 759 on two seeds |
| 35 ms more in the queue | 348 against 332 with 30 ms queues |

With 10 ms queues nothing was gained (366 to 385): one chunk alone is 3 ms, and arrivals are not that punctual.

## What it cost

Parents that skip a third of their chunks kept twice as many stripes (a mean of 50 in the test's mesh over eight seeds, against 25). Their stripes had landed among the spare ones at the end, where nobody waits for them.
Now a parent with any strike is scheduled first, and a missed appointment counts as withheld if the parent was done by then: 24.
