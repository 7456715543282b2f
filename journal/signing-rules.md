# The signers' rules: outweigh, settle, overrule

Most ways in which `28fb20fa` lost a confirmed block, or stopped for good, had two causes. A confirmed block need not have been the heaviest. And nodes guessed what only the signers' journal knows.

## Each block outweighs

| Option | Result |
|---|---|
| Leave weight to the caller, and have the operator choose a branch after a restore | [Lost blocks in five ways](bugs/B1621-restore-loses-a-lighter-branch.md). Of 200 random histories, 4 lost a block and 65 stopped (simulated) |
| Put an epoch or a clock in the weight | A signer that was restored by mistake would beat the live chain at once, and undo all that is not final (reasoned) |
| **Exceed the high-water mark** | None of the 200 lost a block or stopped. It is three lines, and 175 went |

## Settle

A watcher asked its node whether a block was on the chain, and then signed. An `Unwind` could come between the two, and a node that was cut off knew nothing of one. Only the journal orders both, so a block is now settled there first.

The leader checks ancestry by hashes, through its journal and then its node. Members cannot, since each has forgotten other blocks. `Entry.After` fences the check.
The position after such an entry is the hash of the whole entry. With the tip's hash, two leaders that settled different blocks would reach the same position, and one's `Unwind` could pass the other's block.

| How the settled block outlasts `Forget` | Result |
|---|---|
| Every later entry carries it | It changes the files and the position of every block (reasoned) |
| `Forget` keeps the last such entry among the others | Its old tip stays in the index, where a withdrawn key makes it look like damage (reasoned) |
| **One file, which each such entry replaces** | Blocks are stored as before, and an export puts it in its place among them. Its name makes `28fb20fa` refuse a lone signer's journal |

A watcher calls from another goroutine or process, while up to eight blocks are under way. So one type, `appender`, orders all entries for both kinds of signer. Blocks do not wait for a `Settle`, and a `Settle` waits for an `Unwind`.
A signer with no journal walks its chain at its node. That was 900 calls for each block of a devnet (calculated), so it keeps the links above finality.
A signer that would carry on from its node's chain stops if that lacks the settled block, since the certificate may be on its way.

Nothing else would show that this file is lost, so [it has a copy](bugs/B3203-lost-file-of-decisions.md).

## Overrule

`AllowRivals` was a standing flag. It took two restarts, let a signer replace any block meanwhile, and two signers with it would duel. `Overrule` names one hash, and takes only the lowest block that the node finds invalid, or a node's best header that is not the signer's own.
The step is at most 2^32, since a thief's header could otherwise use up the weights, or take them beyond what JSON carries exactly. A first version exempted weights above 2^53 from outweighing, which would have exempted all later blocks too.

A lone signer's `Open` fails beside such a block, so there is nothing to give a command to. It takes the hash in `Config.Overrule`, which runs the same code.
Members that have stopped pass the lead round, and only a leader looks for a rival. So each keeps naming what it found, until the journal moves.

## New kinds of entry

A member of `28fb20fa` acknowledges an entry of an unknown kind and skips it. It could then be elected, and confirm rivals.

| Option | Result |
|---|---|
| Ask every member before the entry is proposed | One may be downgraded between its answer and the entry |
| Have every member confirm the switch, at the first `Settle` | That call then needs every member, perhaps weeks later, while one is down |
| **Each member raises its own format, on disk, once all know it or any has raised it** | No step needs agreement. A member raises it before it saves such an entry, and then exchanges nothing with an older program, even on a connection that is open |

The price is that a group cannot go back once its last member is upgraded. The TLS handshake names the latest format that both sides know, so a later kind needs only a new number in package `journal`.
A member of `3a3940b7` speaks the same protocol as one of `28fb20fa`. It is told by its reports, which name no keys, and its calls, which name no caller.
