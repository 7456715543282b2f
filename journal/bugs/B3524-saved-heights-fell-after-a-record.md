# B3524. The saved heights fell for an instant after a rules record

**Fixed.** They are held until the stages have recovered, and the relay gives up blocks that were saved meanwhile.

## How it showed

The author found it before any release, by having the nodes of the swarm make their stages again at random. In about one run of 25 a status was lower than the one before. In a few others the relay pulled chunks of a saved block. Nothing was lost.

## Cause

A start answers no call until it has read its saved headers, but a running node does. The last commit of the stopped stages told no listener.

## Tests

`TestSavedHeightsDoNotFallWhileANodeThatIsBehindTakesARecord` holds the heights, and nothing holds the relay's part. With the same change to the swarm, the heights fell in none of 520 runs, and four seeds that had pulled such chunks no longer do.
