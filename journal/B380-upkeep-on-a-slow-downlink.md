# B380. On a very slow downlink a node with many peers does not reach the tip

**Open.** A node with 64 kbit/s and twenty peers, or 24 kbit/s and four, can stay behind a large block for as long as the chain runs, though its link has many times the chain's rate.
At 128 kbit/s with blocks of 20 KB it gains only slowly. No answer is wrong. With one peer, 24 kbit/s is enough.

## How it showed

Found by the author of the fix of [B266](B266-relay-starves-history.md), who ran its scenario with more nodes. It showed before that fix too. All runs were simulated.

## Cause

Several rules take no link to be thinner than about 500 kbit/s, since a lower estimate mostly shows slow peers. These were seen or read, and their shares were not measured:

- A node may always dial once a second, which is reckoned as 48 kbit/s (`leastDialsPerSecond`, `Link.Upkeep`).
- The fetcher puts less than 64 KiB a second down to its peers (`thinnestLink`), so it asks others for the same block, and the copies share the link.
- Headers come from several peers, and the transport's estimate is never below 16 KB a second. With UDP at 16 kbit/s even one peer's data can sink to a few dozen bytes a second, for minutes. That was traced in two of the four runs that failed, of eight that lasted half an hour.

## Fix

None. Dialling seldom while the node waits for its block (`Frugal`) cured two of the four runs at 24 kbit/s, and none at 64. It would also keep a node among drippers from finding an honest peer.
Left to try: let the width that `fetch/choke.go` measures lower those floors, for part of the time.

## Tests

`steady.TestBugUpkeepKeepsANodeOnASlowDownlinkAmongManyPeersFromALargeBlock` is simulated, and is expected to fail.

## Cost

None.
