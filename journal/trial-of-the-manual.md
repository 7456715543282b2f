# A trial of the manual

**The question.** Can someone who did not write a page follow it, now that [the manual is smaller](smaller-manual.md)? The reader was a model that had written none of Tessel or its manual. No person has tried.

It read each guide before any source, and ran the pages' own blocks of commands, cut from the Markdown by a script. The programs were those of `94cf65a1`, with geth 1.17.10. They ran in network namespaces with only loopback, on two cores of a very busy machine. Each procedure was run once, with no load.

## What was followed

| Page | Followed | Result |
|---|---|---|
| The README | the devnet, joining it, `status` and `doctor`, with an installed program in place of `go run` | worked |
| An Ethereum chain | all four steps, the payment and its receipt, an unwind, and the variant with one signer | worked |
| Execution clients | the set-up, beside `tessel-signer devnet`, and a payment by viem | **failed.** It works as it is now written |
| Operating | every block of commands but those that install and `completion`, with 1,000 blocks of history for 3,000 | worked |
| | The systemd steps, on a private copy of `/etc` | The units verify. All four programs ran as their users, with the units' commands and settings files, but without the units' sandbox |
| Launching; moving a chain | every block of commands, and a start from a saved state | worked, but see the table below |
| Signers | founding, a restart of each in turn, a restore of all three from backups with `adopt`, a release, a repair and a replacement, all with `tessel-signer` | The replacement **left wallets unable to send** |
| Keys | a rotation on the Ethereum chain; adding rules keys to a lone signer's chain, and a rotation there; a new finality key and a revocation, with no thief, on a devnet | worked, once the reader had guessed what `KEY` and `CHANGES` are |
| Transactions; the RPC | every example, and a subscription to each topic | worked |
| Upgrading | a backup and its restore | worked |

## What was found

All of these were mended in the pages, and no program was changed.

| Page | Defect |
|---|---|
| Execution clients | Its geth could not start beside the devnet that it recommends, since both took port 8551. It gave no command for the node, and did not say where the genesis files and addresses come from |
| Signers | A new member is at none of the URLs in the nodes' `--forward`. Once it led, a transaction got `-32001`, while the group's status named no problem. The lead passes by itself, so the steps for replacing and moving a member now name that URL |
| | Nothing said what a backup is, what `DIR` is for `tessel-signer`, or that the status fails while there are four members |
| Storage; operating | They said that a checkpoint may be left out later, and that a node which "once had" one repairs from peers. A node that has replayed from block 0 forgets its checkpoint, and then cannot skip ahead. This was read in `keptCheckpoint` and `MayMoveBase`, and not run |
| Storage | After the loss of `blocks/`, not every halt that a wrong checkpoint caused can be taken back. The page now goes by the node's message |
| Moving a chain | After a rotation by a record, a new node with the first genesis file refuses a state file that was saved since. It took the file with the current genesis |
| The protocol | The table of greatest lengths lacked `Nonces` and `NoncePath`. The genesis lacked `maxFinalAge`, and never defined `finalHeight`. The advice to introducers stood twice |
| The RPC | On a default devnet the examples of a scan and a certificate return nothing for half an hour |
| An Ethereum chain | It takes 4.5 GB, which geth sets aside at once. Its loop prints advice to run `init` again. After a mismatch the watcher has exited, and no step started it |
| Limits | That of a retired finality key named no test, though one holds it |

## What the cuts had lost

The reader compared `519090a1` with `94cf65a1` for the guides, storage, the relay, the protocol and the threat model. These still held, and were put back:

- The users and settings files of the other three systemd units.
- That a request of 3 KiB needs no reservation only if it has few keys, and which subscriptions and waits can lose their connection.
- When a batch gets 503. The shortened rule also had it for any call at a stop, where a direct caller gets 200.
- That a patch needs a peer whose finality has not passed a change to the lost keys.
- The header `Tessel-Forwarded`, the rate at which connections are accepted, `GOLOG_LOG_LEVEL`, and where to get an AS map.

The rest of the tables on halts, checkpoints and damage agreed with the parts of `finality`, `recovery` and `blockstore` that were read for them. Each limit that cannot be removed stands once, in [the limits](../docs/limits.md), with a test that exists. Those tests were not run for this trial.

## What was not run

- systemd itself, which is not this machine's init, and `sysctl --system`, which would have changed a shared machine. The container image.
- `go test ./...`, `deploy/release`, the balancers' files, and the lab's page.
- `--client-sync`, a geth that prunes, `--from`, and a watcher with a parent chain.
- Moving a member, `overrule`, leaving a wrong certificate, a rotation by a genesis file, and upgrades from a release.
- The cuts to the pages on the lab and the architecture were not compared. Only their present text was read.
