# B3280. After a reorg a busy sender's new payments got hashes, and were dropped

**Fixed.** The leader takes nothing from a sender whose saved transactions have yet to come back.

## How it showed

A tester (a model) ran [wallets against real processes](../trial-of-wallets.md), before any release. After a reorg of 30 blocks, six senders that count their own nonces never had another payment in a block. Of 6,064 with a hash, 3,270 were lost or stuck behind a lost one.

## Cause

Removed transactions wait outside the pool. So the pool saw a gap before each new one, accepted it, and silently kept only 64 of each sender. `tessel-engine` had held such a sender back ([B1088](B1088-busy-sender-never-recovers.md)), and that rule and its test went with the resending.

## Fix

`Requeue.Accept` answers `-32001` while the sender's nonce at the head is not past its saved ones. `tessel-engine` waits for that as it does for a leader. A larger queue would only have moved the threshold.

## Tests

`TestNoHashIsGivenForWhatThePoolWouldDropBehindItsSendersRemovedTransactions` had 65 of 101 in blocks without the fix.
A first fix let senders go once the leader's pool had their saved ones. `TestWhatIsAcceptedBehindThePoolOfAReorgOutlivesItsLeader` then had 565 of 601 after a failover.

## Cost

Such a sender is refused until its backlog has gone, which was 20 s across three reorgs and a failover. Each transaction of a sender that has saved ones takes one call more to the client.
