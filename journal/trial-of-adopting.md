# A trial of adopting blocks

A tester (a model) that had written none of it tried [the rule](adopting-blocks.md) on real processes, on five cores of a very busy machine with files in memory. The scripts are not kept.

| Found, and fixed | |
|---|---|
| [B4400](bugs/B4400-thief-revived-unwound-blocks.md) | A thief could have unwound blocks made final, and so the confirmed ones lost |
| [B4401](bugs/B4401-revocation-needed-a-hidden-hash.md) | No command gave the hash that a revocation needs |

The runbook also had the operator check only the block that is named, which may be one's own on top of a thief's. It now asks for the ancestors too.
The tester wrote both fixes, and nobody else has tried them.

## Thefts

A devnet's group made a block of 50 kB every 100 ms, and its watcher was never stopped. Apart from B4400, no block of a thief became final, and the runbook brought back the last true one. Each case ran once or twice, at `f01c8a47` or with the fixes.

| The signers had restarted onto | From the record until every node was live on the true chain (limit: 10 s) |
|---|---:|
| A rival 5 or 80 blocks deep, or a branch that they had unwound | 0.5 to 2.7 s |
| A rival, as three of five, one on an empty disk; the leader was killed after the record | 1.0 s |
| A thief's child, with all journals emptied | 2.7 s |
| A rival of 200 blocks; all were killed again after the record | 7.7 s, and 8.0 |
| A thief's child, as a lone `tessel-signer` with geth. A receipt from before it stayed, and a transaction from after it came back | 0.9 s |

A forced certificate and a record that keeps the finality key worked too.
After a revocation, three nodes with no rules keys offered heavy branches of the retired key, and a certificate of the retired finality key for no block. No honest node refused a query or left the chain, and a new one that began from those three found the true chain.

## Ordinary life

| | Finality |
|---|---|
| Twelve rounds of killing all, a majority, a leader that lost its disk, and a leader just after an `Unwind` | never waited |
| A lone signer and a group of `28fb20fa` and of `519090a1`, upgraded with over 100 unfinal blocks | never waited |
| The same, after the old programs had lost their journals and carried on | waited. The watcher's error and a group's status named the command, which ended that. The signers' logs did not |
| All on backups; then a rotation, an emptied member that led, an `adopt` without a majority, and kills of all before and after the next | waited until that one. Nine wrong arguments were refused, and an old block changed nothing |
| A lone signer lost a journal of 18,000 unfinal blocks | `adopt` took 0.05 s |

The first and the fourth also passed with journals that had room for only 20 entries.

## A signer's memory

It grows only for a state above 4 GB. So a build began at 4 MiB and not 192, with a devnet of about 4,000 blocks. The grant followed the state up to 7 MiB, and stayed at 4 under a low `GOMEMLIMIT`. Nodes took every root.

## The tests that were changed

None is weaker. Three lost their marks for known bugs, their helper also asks about descendants now, and the job `group-restore` has gained an adoption.

## Not tried

Power cuts and slow disks during an adoption, a theft beside members of `28fb20fa` (which settle nothing), a group of `tessel-signer` beside a thief, a large state in a container, and the shortage's warning.

## Once more, at the last product code

The thefts, the retired keys and the restore passed again at `34e3a197`. Three runs did not:

- The case that keeps the finality key failed by its own fault. Against the runbook it left the watcher running, which settled the signers' own later blocks, so they refused the record.
- The twelve rounds were cut off twice by the tester's limit on time, with the machine's load near 300. Finality was still moving, and no signer asked for an adoption.
- `TestKeysChangeByTheRunbookWhileEveryNodeRuns` with blocks of 500 kB was cut off at its last newcomer. Its longest gap was 0.33 s, and its revocation took 3.1 s. With 200 kB it had passed, with 0.14 s and 0.6 s.
