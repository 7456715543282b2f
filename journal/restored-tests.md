# The tests that had been weakened, and the pages that disagreed

A reader (a model) compared `d759740e` with `3a3940b7`, and found sixteen tests or promises that had become weaker, and sixteen places where two pages disagreed. This is what became of each.

## Weakened tests

| Id | What had been lost | Now |
|---|---|---|
| `W1` | The simulator's real costs | They are back. Three of the four failures are fixed, and the fourth is open as [B1325](bugs/B1325-real-costs.md). The figures in `results/` are not measured again |
| `W2` | Three cases of a state's repair | Each has a test again. A lost file of buckets is open as [B1127](bugs/B1127-pruned-node-replays-for-one-bucket.md) |
| `W3` | 7 s beside liars, without UDP | Restored, by the fix of [B292](bugs/B292-false-leader-and-feigned-losses.md) |
| `W4` | At most 6 failures in 24 seeds on a slow downlink | Restored. Two fail |
| `W5` | Any limit on the scenarios that may fail | Each has a second bound, but some are [looser than `d759740e`'s results](bounds-on-open-stalls.md) |
| `W6` | Every header counts against the limit of 152 | Restored, by the fix of B1381 |
| `W7` | 300 headers after a restart | 300 for each connection, on two at most, so a repeated request on one fails the test. Why some were asked twice is inferred, and was not reproduced |
| `W8` | That the head advances, in two tests | Restored |
| `W9` | 45 s between returning nodes | Restored, beside the newer limits |
| `W10` | A dropped rule's blocks are judged again | Fixed ([B1135](bugs/B1135-dropped-rule-blames-the-checkpoint.md)), and `changed-terms` is in CI. That **withdraws** the manual's word that a node without a rule keeps the verdicts. The tools still do |
| `W11` | A scan lasts while its caller goes on | Restored ([B1542](bugs/B1542-scan-ends-after-a-day.md)) |
| `W12` | Each peer's share, on each seed | Restored. The flow that crawled was not traced |
| `W13` | Three tests of the store | Ported. That of 256 GiB runs on 6 MB, with the allowance of holes at zero |
| `W14` | Three figures for callers, and the sentence that no promise is weakened | The sentence is back. **The figures stay, as deliberate losses** of two redesigns that bounded memory: a crowd delays a reader by seconds, and not by one; an address may hold three quarters of each pool, and not half of all; `heads` lists a reorg of 32,768 blocks, and not 65,536 |
| `W15` | 50 s for a start beside a pruned peer, and 40 seeds | Restored, by the fix of B1380 |
| `W16` | A new key's blocks reach the one updated node | Ported as `TestTheBlocksOfANewKeyReachTheOneUpdatedNodeThoughSlotsAreFull`. It passed on 40 seeds, and CI runs four |

## Pages that disagreed

| Id | About | Now |
|---|---|---|
| `X44` | Limits that the list of promises lacks | [Each has a verdict](limits-against-promises.md) |
| `X45` | What a refused start changes | [B1172](bugs/B1172-refused-start-changes-the-directory.md) |
| `X46` | How long a save may take | [B1542](bugs/B1542-scan-ends-after-a-day.md) |
| `X47` | Which keys the Go verifier believes | The manual now has the package's words: an old header or block by height may have that height's key |
| `X48` | The verifiers' default age | [B1540](bugs/B1540-verifier-takes-any-age-by-default.md) |
| `X49` | How a `Follower` can fail | Both releases understand its call, so a node refuses that only for an invalid filter, which P63 names. A server that is older is no node that could supply the blocks. A `Rewind` is an event, and no failure |
| `X50` | The base without `--checkpoint` | P7 now says what a checkpoint is, as P69 and the contract have it |
| `X51` | Directories of another version | P20 now says that a release's is opened |
| `X52` | The codes of errors | P30 lists them all |
| `X53` | Unknown variables | [B1541](bugs/B1541-misspelt-variable.md) |
| `X54` | When `dev_put` returns | [B1043](bugs/B1043-queued-put-is-lost.md) |
| `X55` | A ban for `Have` | The protocol's page no longer lists one |
| `X56` | What a full block writes | The operator's page gives both figures, and when each holds |
| `X57` | How much is checked on real processes | The README says that some promises are checked only in part |
| `X58` | How many random networks fall behind | 6 of 30 and 19 of 100 are different samples, at different commits. [B1323](bugs/B1323-random-worlds.md) has the latest |
| `X59` | Whether the lab leaves the machine | `SECURITY.md` says that it goes only to listed hosts |
