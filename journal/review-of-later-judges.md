# Review of the judges that testers changed

The reviewer was a model that had written none of them. It had a quarter of an hour, and two cores of a busy machine. Each run was made once.

## Refused saves in `store_storm.py`

**It excused more than [B4140](bugs/B4140-save-blames-the-directory.md) needs, and is mended.** Before, a sound node could refuse no save, which was too strict. But the new excuse rested only on the program's own word that its state or finality was at height 0. So a node that had lost a saved state would have been excused.
It is now excused nothing once it has stopped cleanly with a final block, until the storm itself wipes, unwinds or damages it. `kept.py` has two more records, which the former rule called lawful.
A short storm of clean stops and saves passed, but had no refusal. A checkpoint that is lost before any clean stop is still excused.

## The Ethereum storm

**One kind of false receipt could pass, and no longer does.** A receipt of a removed block is lawful if a signer's geth has that block above the unwind. Nothing required those blocks to be one branch, so a receipt of a rival, such as one that a failover had dropped, could pass.
That gap was older for the indexer's receipts, and looking up the wallets' blocks opened it to theirs. A real record with such a receipt added passed the former judge, and fails this one. A storm at 60 transactions a second passed, with all 18 doctored records caught.

The third try at the unwind is sound. Only a refusal or a doubt is tried again, and the blocks that two unwinds remove are not one branch. Counting a wallet's receipt as showing the new branch is stricter.

Still unseen: the judge takes a block in a signer's geth for a signed one. A receipt of an unsigned child of the removed tip passes, if it was asked for before the new branch was shown and its transactions come back in order.

## The matrix of recovery

**The looser bounds are allowed, but were given to 54 cases where 29 need them.** The other 25 are of running nodes, and have the former bounds again.

| Pruned, with a page in use damaged | Cases | Fetched, of 208 to 228 kB | Allowed by |
|---|---|---|---|
| Stopped, at the tip or behind | 18 | 102 to 105 kB | [Twin faults](../docs/limits.md#twin-faults-and-a-wrong-checkpoint) |
| Three of those, behind and with no checkpoint | | and they replay 100 to 102 blocks | [A replay without a checkpoint](../docs/limits.md#a-replay-without-a-checkpoint) |
| Past the peer's history, and started on the damage | 11 | 339 kB | Twin faults, and then a skip |
| Running, at the tip or behind | 18 | nothing | |
| Running, past the peer's history | 7 | 228 kB | A skip |

The 11 fetch the page's keys and then the whole state, so the first download is wasted. That breaks no promise, and the manual bounds it at a 256th of a large state. The matrix's state is too small to show that bound.

## Other changes since `1757ca8f`

The removed and changed lines of the Go tests, scenarios and CI's scripts were read, and not run. These had no verdict in a trial. No other limit, seed or scenario was found loosened.

| Change | Verdict |
|---|---|
| `TestAWatcherIsInvitedAfterEachNewBlockAndEachRequestAtABoundedRate` is deleted | Its subject has gone. Only `d759740e` watched, so its nodes on thin links can lag again among new peers ([B1578](bugs/B1578-old-lean-node-lags-among-upgraded-peers.md)) |
| `.ci/wallets` became `.ci/evm` | The same assertions, on the shipped programs. Both libraries now share one provider, and the test waits for the group to recover before each failure. viem and ethers no longer run against the example's program |
| `lag.js` is deleted | It only measured |
| `testproc` starts the tests' processes | The same limit of 3 minutes, and the same checks of exit codes |
| The fakes share `machine.Timers` | As strict. The server's tests no longer round timers up to a millisecond |
| Tests that were named `TestBug…` | Only renamed, by the count of tests in each file |
| `group.py`, `jobs.txt`, `.ci/operations` | Only additions |
| New marks for B3930, B3971, B4036, B4074, B4200 and B4201 | Each is on a new test |
