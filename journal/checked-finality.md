# Finality that is checked

*Its counting of peers was replaced: see [settled-finality.md](settled-finality.md).*

Finality could be got wrong at three places: where it is signed, where it is read, and where a subscriber resumes. All three were seen on real processes at `d759740e`.
The options below were compared on paper, unless they have a number.

## A mistaken certificate

A watcher certified a hash that is no block, as it would by passing the parent chain's hash in place of Tessel's. Its node held another block at that height, and returned success.
Every node dropped confirmed blocks. The next right certificate halted them all.

| Option | Verdict |
|---|---|
| The node refuses a block that it has not validated | The wrong test. A former head passes, and a pruned block fails |
| The node refuses a block that is not on the head's chain now | In 31 of 200 submissions on a disk in memory, a block was not yet the head when `SubmitBlock` returned |
| The same, after waiting up to 10 s | Chosen. It refuses at once if the chain has another block there and no heavier header is known |
| Only the node checks | Too late: any peer can publish the signed mistake, and the watcher then refuses the right hash at that height |
| The watcher first calls `tessel_getHeader` | It would repeat the node's rule, without its wait or its knowledge of unapplied certificates |
| The watcher first calls `tessel_checkCertifiable` | Chosen. One function judges both calls |

The watcher's last certificate may be public though its node never got it, so the check takes that block too. Submitting it again before each new one would also do,
but a node whose checkpoint is above it could never confirm it, and the watcher would be stuck.

The watcher saves the whole certificate, not its ref: the signature is a checksum, and binds the file to the chain and the key. It signs before it saves, so that a failing HSM leaves `Last` where it was.
`Finalize` stays unchecked, since a branch that has settled binds even if no node has it. Generated history and the lab's scenarios force their certificates for the same reason, or because they run ahead of the node.

There is still no way back from a published mistake. A list of void certificates in the genesis file would give one, and is not built.

## A server's word on what is final

Through a lying server, `tessel get --block finalized` accepted block 300,435 while 300,425 was final.

The first design fetched the certificate, and then read at its hash. But no node keeps state below finality, so a client that is further away than one block interval would lose that race every time.
So it reads first, fetches the certificate second, and follows up to 64 parent hashes down. That usually costs one more call. A liar can still show an older final block, which `MaxAge` bounds.

`client.Follower` verifies nothing, and says so. The JavaScript client already took finality only from certificates.

## Resuming without `finalized`

A subscriber was told that block 20 is final, resumed with only `after` on a node that lacked the certificate, and got `undo` for block 20.

| Option | Verdict |
|---|---|
| Require `finalized` | It breaks every program that omits it, also those that never meet a reorg |
| Take the last of `after` as final | Unsafe for a longer list, and it would call the block of a `tessel_getState` final |
| Pause until finality decides | Silent for as long as settlement takes |
| End the subscription if a reorg reaches the block at which it resumed | Chosen. A subscriber must handle `-32004` already, and its next `after` finds the fork |

The cost falls on a program that subscribes after a block that is not final, and omits `finalized`: it gets an error where it got an `undo`.
