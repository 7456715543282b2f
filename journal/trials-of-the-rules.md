# Trials of `695a081f`, and of the fixes from B5000

Each trial was by a model, as a tester, that had written none of the code. It ran the unchanged programs as real processes for 30 to 55 minutes, on three or four cores of a machine with a load of about 100. Their scripts are not kept.
A find repeated, and passed with its trigger left out. Each has [a page](bugs/README.md).

## What was tried

| Part | Code | Finds | What held |
|---|---|---|---|
| Clients and connectors | the release | 9 | 31,767 forwarded transactions under faults, five storms of mirrors and verifiers, and 8,500 reads from a lying server |
| A group of `tessel-signer`, by the runbooks | the release | 6 | five storms with power cuts, restores, replacements and new keys, over 32,000 transactions |
| The node, against the list of promises | the release | 5, and K4 | 238,000 messages of lying peers, and one recorded storm with 75 faults. 124 promises that no tester had exercised still were not |
| The signers' new rules | the fixes | 2 | 129 faults of a group and 23 of a lone signer, with upgrades from the release, 12 restores and 15 overruled thefts |
| Kept transactions, and `tessel-engine` | the fixes | 7 | three storms of 30,684 transactions. None had a drop, or ran on the last two fixes |
| Rules records and freshness | the fixes | 6, two of them new | about 9,800 judged answers amid kills and changes of keys |
| Storage and the tools | the fixes | 4, one of them new | 56 starts after power cuts, kills and pauses amid reorgs, on directories of the release, with 132,475 judged values |
| The overloaded publisher | the fixes | 4, one of them new | cuts, dips and a reorg amid an overload, and both orders of upgrade with no ban. Nearly all runs had 200 KB a second, at most nine nodes and no delay |

The fixes that these finds led to were run against the finder's script, but had no trial of their own.

The testers of the fixes also read the tests that those had replaced. They found the successors as strict, but for small gaps. One is left among the signers': no test bounds for how long a leader signs on a branch that finality has ruled out.

## What the fixes cost at the tip

`695a081f` and the fixes ran in turn, three times each, on a quiet machine of 32 cores. The scenario was `tip-48` on real processes, cut to 15 blocks after 20 s, on seed 5101. So it is a trial, and has no group, failover or catch-up.

| | `695a081f` | With the fixes |
|---|---|---|
| Tip lag at p99, in ms | 337, 326, 330 | 326, 330, 329 |
| Copies | 1.20 to 1.21 | 1.20 |
| A lone signer's full block (`BenchmarkFullBlocks`), in ms | 36, 33, 32 | 35, 33, 31 |

## Two tests that were changed for Raft

A model that had written neither change read both. Neither hides a fault of Tessel's.

- **The check for leaks in `sequencer` ignores one wait inside Raft.** Every wait for one of Raft's calls goes through `core.await`, which returns when the member closes, so no `Close` or caller hangs on it. What stays is one goroutine and its entry. A member that was not closed would still show, by its other goroutines.
- **`TestAMemberThatWasMovedWhileCutOffMakesNoSecondMajority` runs without the race detector.** Raft reads `s.peer` without its lock in three places of `replication.go`, and 1.8.0 still does. Two are arguments of a log call, which are read before any logger runs, so no logger can avoid the race.
  The third reads the member's id, which a move does not change. At worst a line of the debug log has a garbled address. Only removing the member and adding it again would avoid the write, and that would change the group's size amid a move. So the test stays out, and `TestAMemberCanMove` keeps that code under the detector.

## Leads that were followed up

| Lead | Tried | Outcome |
|---|---|---|
| A member's source is stuck on an old, longer branch | on real processes | It repeated: [B5861](bugs/B5861-a-stuck-source-took-blocks-back.md) |
| A forced record, while no geth has the blocks | on real processes | It repeated: [B5865](bugs/B5865-a-forced-record-lost-transactions.md) |
| A funded sender is rejected | on real processes | It repeated: [B5862](bugs/B5862-a-funded-sender-was-rejected.md) |
| A drop is made again by the next leader | with real engines in one process | It repeated: [B5863](bugs/B5863-a-drop-made-twice.md) |
| `false` is success, and a timeout a rejection | in tests | Both repeated: [B5864](bugs/B5864-two-replies-passed-for-verdicts.md) |
| A final block that is dated far ahead stops dates from counting | on a fake clock | It repeated: [B5860](bugs/B5860-a-proof-excused-old-finality.md) |
| A later record with a lower `finalHeight` revives a key for a verifier | by reading | It does, as for a node: the highest record wins whole. It takes the rules keys, and `tessel rules new` keeps the height unless it is given another |
| Some checks let a key of small order pass | by reading | No new genesis or record may have one. A segment answers nothing, and a header is checked again before it counts |

## Leads

All are by reading, unless they say otherwise.

**Signers**

- A lone signer that loses the file of an `Unwind`, with only `Decisions` after it, takes that back. So may a member that loses it at the stop which upgrades it, if no other member is upgraded yet.
- A member that restarts while the leader cannot send may wait for that leader's uncommitted entry, so that a resignation elects nobody else.
- After `adopt` and before the move, a leader of `695a081f` with a lagging node may build on the old tip.
- The status said "no problem" with a member 60 to 90 blocks behind, and its log advised emptying the engine (seen).
- `group release` takes its term from the date. It has not been tried under a clock that is behind.
- Not tried: a restore beside a thief's rival on real nodes, `adopt` among five, `StayOpen` under disk faults, and wrong clocks at real signers.

**Ethereum**

- With `--from`, a watcher may see a shorter final branch first, and exit with 78.
- A forced certificate may let the journal forget removed blocks that no member's geth has, before a leader has saved their transactions.
- An unwind whose blocks cannot reach a majority in time is refused, and each retry has more to send. Each new leader downloads every member's whole list again.
- A standby whose geth answers from an unwound branch may forget a copy as spent, since only heights are compared.
- A member that had been upgraded from `695a081f` revived a dropped payment in one run of twelve after its fix (seen). The old member may have led.
- A sender can have geth's pool emptied at every block, at a cost that has not been measured.
- Not tried on the fixes: `--from`, blob and EIP-7702 transactions, slow or full disks, and the inbox's limits.

**Clients**

- A `Follower` takes any error of `Header` for "never seen", so on a stale node it may miss a `Rewind` after a revocation, or while finality stalls.
- A node logs 200 bytes of a URL's error page, which may echo a secret in its path. The shipped nginx file keeps a stale node in turn.

**The network**

- A publisher that restarts amid an overload no longer sends its backlog by age (seen once). A cold start under a cap gave a needless verdict of 10 s (seen).
- Not tried: a group's failover during an overload, a hidden publisher, liars that claim an overload or keep first copies, plain streams, and full blocks.

**The node**

- `tessel_submitBlock` once succeeded for a block above a fork that finality had ruled out, at a node that probably could not link it (seen).
- A thin newcomer once imported 3.3 MB of a state of 1.87 MB (seen).
- Bans are saved, and idle connections timed, by the wall clock.
- A heavy header of a retired key that came before `finalHeight` stays in the tree, and may be fetched again and again.
- The state's own files once took the reserve of a full volume, which then could not be pruned (seen, in one of six).
- With no state nothing is pruned, so a lower `--history` cannot make room for a damaged state's replacement.
