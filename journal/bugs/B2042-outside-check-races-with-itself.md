# B2042. A stall of one of its own threads made the outside check blame a sound node

## How it showed

Found by a developer (a model) who read the scenarios for failures by chance. None was seen in CI. Each of the first four was then seen on real processes, in one run with the delay in the table, and was gone in one such run with the fix.

## Cause and fix

| Where | Cause | Forced by | Fix |
|---|---|---|---|
| Every watched node | A status was still being judged while another thread emptied the node. It then wrote back the head that had been forgotten, and the empty node's head "fell" | 0.2 s before that write, in `saved-heights` | Judging and forgetting take one lock |
| `devnet.py` | The reply to `dev_reorg` was recorded before the listener had recorded the blocks that it replaced. Certificates were then dated by the new blocks, and so after nodes had shown them (P36) | 0.45 s before each notice | The order waits for the listener |
| `starts` | Death by SIGTERM was excused for 0.2 s, counted from before the rig wrote to the log and started the process | 0.2 s before one start in ten | `Node.terminate`, below |
| `follower` | The chain stopped 3 s after the last restart, when perhaps no node had its proof | Starts delayed by 7 s | One node must first be live at the tip |
| `skipped-reorg`, `replayed-reorg` | A subscription had 1 s to be confirmed | Only read | It is waited for |
| `unsigned-flood` | A running node may rename a file between the listing and the reading | Only read | That file is left out |

`Node.terminate` excuses death by SIGTERM only if the process had logged nothing, as the storm's judge does, and had used under 0.2 s of processor time. So the limit is no longer on the wall clock, and a line in the log now ends the excuse at any age.
`forwarding`, which signals at least 1 s after a start and excused nothing, uses it too. A script that logs a line, and has no handler for 0.1 s, failed `starts` 16 times in 10 s.
Without a forced delay, beside ten busy loops on two cores, the oldest of the processes that died so in 428 starts was 0.167 s old.

## What is left

If the devnet replaces a block before its own node has told any subscriber of it, the rig never learns of that block, and may report a violation. That was not seen.

## Tests

Those jobs.

## Cost

None.
