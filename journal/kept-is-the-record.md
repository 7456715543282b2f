# What the signers keep is the record

## The problem

A waiting transaction was in three places: the signer's memory, geth's pool, and the `removed` file. All three were merged once, under a deadline, before a leader's first block. Testers found eleven ways in which that stopped the chain, lost a transaction or made a dropped one ([B5100](bugs/B5100-a-block-waited-for-the-pools.md) to [B5104](bugs/B5104-cheap-transactions-shut-out-those-that-pay.md)).

## The rule

The signers' own list decides. geth's pool judges a new transaction and proposes blocks, and nothing waits for it.

- A leader stamps each transaction that it accepts with its term and a number. The later stamp wins a slot, so members can merge in any order. An entry carries its age, so no merge begins the 3 hours anew.
- A drop is an entry too. It ends a sender's transactions from a nonce on, up to its stamp. The same bytes can be sent again, since they then get a later one.
- The pool's block is signed as it is, unless it has what the list rules out, lacks what is overdue, or is too large.
- The `removed` file records which saved transactions are dropped, and which saved blocks are done.

## Options

These were weighed by reading geth's source. Only the last of each group was built.

**Who chooses a block's transactions.**

| | |
|---|---|
| The pool alone, as before | It takes back dropped transactions after a reorg, and obeys settings that the signer cannot see |
| The signer alone | `testing_buildBlockV1` fails as a whole at one invalid transaction, so a sender who drains accounts within a block would cost a build for each. It also checks every signature again, and the signer cannot know the gas that will be used |
| The pool proposes, and the signer amends | The usual block costs one more hash for each transaction |

A first plan let a block have only what is kept. A lone signer that restarts has only its geth's pool, and the example takes transactions at geth's own port. So a transaction that the list knows nothing of may pass.

**Which version of a slot wins.** The higher fee cap is simple, but wrong after a drop, when the sender may bid less. It remains for entries with no stamp, which come from a pool, a file or a member of `695a081f`.

**How a branch is known to be done.**

| | |
|---|---|
| 1,024 blocks after finality, as before | Too early for a long branch, and each leader until then tries the dropped ones again |
| A branch's number | Members number branches by themselves. One that was away, or whose unwinds were refused, has the same blocks under another number |
| The hashes of its blocks, kept for good | 32 bytes a block |

Records have the form of saved blocks, with a new source. So the file and the members' exchange keep their formats, and a member of `695a081f` stores and passes on records that it cannot read.

## Wrong guesses

- The first check of the pool's block ruled out every other version of a kept slot. That undid a cancellation which had reached geth by another route. A version that outbids the kept one now passes.
- A drop's record was deleted with its blocks, since the pool had been emptied. But a geth whose disk is old leaves that branch a second time, and takes the transactions back again. Their hashes now stay.
- The pool was first emptied in the background for every caller. geth's `TxPool.Sync` has room for one waiter, and emptying calls it, so the example's own call hung in a repeated run of its tests. For a client in the same process, that now happens only within `Build`.
- The room was first counted by number and by bytes, checked before the pool was asked, and a replacement of up to 1 KiB needed none. By reading, free transactions could then fill it by growing, or by coming all at once. It is now counted in whole KiB, and reserved.
- Offering kept transactions again only after 2 s made those behind a reorg or a falling fee wait for no reason. A reorg now makes every sender due at once.
