# Nodes that come back

*Its waits were replaced: see [coming-back.md](coming-back.md).*

## Stuck for ever

A node that had been away for longer than its peers keep blocks waited for its next block for ever, even with a fresh `--checkpoint`. So did one that had been stopped in
mid-snapshot, since the blocks that would roll its first chunks forward were gone. The code assumed that the starting point is chosen once, on an empty disk. Every test and
every seed of the swarm had an archive, so none could show it.

Now the node skips ahead once its next block has not come for 30 s (`internal/stages/recovery/skip.go`). In `scenarios/returning.yaml` it is at the tip after 30.7 s simulated, and 30.9 s with real processes on a shared machine (one seed each).
These were the choices. The alternatives were reasoned about, not built.

- **When.** By delivery, not by what peers claim, which is free. The clock starts once the checkpoint's header is held, so a mistyped checkpoint causes no skip. Headers that arrive do not
  stop the clock, or one slow liar could.
- **When to give up a snapshot.** "No block for 30 s" alone would throw away 300 GB for a short outage. The first version of the rule asked only that the snapshot need that block, in the belief
  that a running node holds such blocks long before. It does not: once a snapshot outlasts the download window, blocks are fetched only as chunks call for them. So the wait now starts again
  after 15 s without a word from any peer, and doubles each time, because a thin link can hold up an answer for minutes.
- **Where the old state goes.** The import goes to `state/incoming/`, and only one of the two stores is open, so memory does not double. Renaming directories would be shorter,
  but has an instant with no state. Instead the files are hard-linked into place and the directory is deleted last, which can be done again after any crash.
  `TestAPowerCutAnywhereInASkipLosesNothing` cuts at each write.
- **A restart undoes a skip** that has not reached its base, and waits its 30 s again. That is what makes the old state worth keeping: a wrong checkpoint can be taken back. The part of the
  snapshot is used again, unless it came from an unlinked checkpoint that has since been replaced.
- **Peers may lack the headers too**, if they started from checkpoints. The old run of final headers is then kept apart, and the new one is linked down to it when somebody can. If they
  do not meet, the node halts.
- **The skipped blocks are a gap**, like damaged ones, so one mechanism reports and fills both.

A state that is being built again may skip too, without a checkpoint, while it is below a height that it has checked before.

## Saved data that was asked for again

With every link at 6 to 10 Mbit/s, the lab's checker saw blocks requested again after they had arrived. The first guess was the relay's pulls. It was the fetcher. Its package comment says that
no request is ever given up, but a request was forgotten after a minute if its peer had more than two open. On such links the relay's traffic holds answers up for longer than that, so they
came, matched no request and were thrown away. The tests had slow peers, but none that was slow for a minute with a full pipeline. A request is now remembered until it is of no use, up to 96 for a peer.

| 60 nodes at 6 Mbit/s, 60 full blocks, on the first version's relay; simulated | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Saved bytes requested again, before | 6.3 MB | 6.3 MB | 3.1 MB |
| After | 0 | 0 | 0 |

## A `saved.headers` that fell

About one restart in a thousand of a `--checkpoint` node was seen to report fewer saved headers than before. We could not make that happen on a chain without forks: not in 2,450 kills of real
processes of the first version (876 of them while linking), and not in 1,000 seeds of power cuts. With reorgs it happens within a few seeds. Above finality the figure followed the heaviest
fragment, and so fell to the fork when a rival's headers had come but were not yet saved, which is likely just after a restart. Whether that is what was seen, we do not know. So the figure
no longer depends on any of this: until the snapshot is complete, it counts only headers that are durably final.
