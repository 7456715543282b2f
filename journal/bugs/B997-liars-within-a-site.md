# B997. Liars within a site keep its honest nodes seconds behind

**Open.** If half of the nodes behind a shared link withhold, some of the others are 5 to 12 s behind. If the liars also claim to import every stripe, it is usually all of them. Share a narrow link only with nodes that you trust.

## How it showed

Found in [lying to the relay](../lying-to-the-relay.md), with `scenarios/attacks/false-imports.yaml`. Ten honest nodes and ten liars share 5 Mbit/s, and the chain takes 390 kbit/s. All of this is simulated.

| The liars | Seeds | p99, s | Honest nodes of the ten that failed `lab/steady` |
|---|---|---|---|
| relay honestly | 1 to 3 | 1.0 to 1.1 | 0; 0; 0 |
| relay, and state false depths | 1 to 3 | 1.1 | 0; 0; 0 |
| withhold | 1 to 6 | 4.8 to 12.1 | 1; 5; 6; 3; 0; 1 |
| withhold, and state false depths | 1 to 6 | 6.8 to 11.5, and missing pairs twice | 10; 3; 10; 10; 0; 10 |

At `d759740e` withholding alone gave a p99 of 3.4, 57 and 30 s, so this is not new.

## Cause

Not traced. The liars import for themselves and share nothing, and the honest nodes then see 40 to 340 ms of queue at the link.
By reading, a peer that states depths counts as a mate whether or not it has delivered. Each mate makes a node import more seldom (`graftChance`) and wait longer (`waitFor`), and so does each that claims a wider uplink (`blockToll`).

## Fix

None tried. Counting only the mates that have lately delivered is the first thing to try.

## Tests

`TestBugLiarsWithinASiteDoNotKeepItBehind` in `lab/steady` is expected to fail. It passes if the liars relay honestly.
