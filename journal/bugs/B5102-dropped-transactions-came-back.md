# B5102. Dropped payments were made later, and removed ones were forgotten unoffered

**Fixed.** A majority saves each drop before the block that leaves it out, and a removed block is kept until it is done.

## How it showed

A model, as a tester, found all three on real processes.

- `reports/02`: an unwind dropped a sender's two payments. It paid the second payee again, and the old second payment was then made too.
- `evm/05`: 32 blocks after a drop, a handover made the dropped payment, in place of a later transaction that had a hash.
- `evm/12`: finality moved to a branch that was 1,200 blocks longer, and none of 350 payments with receipts was offered again.

## Cause

A drop changed only the leader's memory. geth puts removed transactions back into its pool by itself. Saved blocks were forgotten 1,024 blocks above their own top, whether or not they had been offered.

## Fix

A drop goes to three places: to what a majority keeps, to the pool, which is emptied, and as a record into a majority's `removed` files. Each block that the pool proposes is checked against what is kept, and built again without what has been dropped.
Once nothing of a saved block waits, a record says so, and replaces it. [The design](../kept-is-the-record.md) says why records have the form of blocks.

The first fix forgot a drop at a restart, once its blocks were done. Another model, as a tester, then brought the payment back by a power cut that left geth on the old branch (`v-evm/02`), by a member of `695a081f` (`v-evm/03`), and by a geth without `--txpool.nolocals` (`v-evm/04`).
So the file also keeps the hash of each dropped transaction for good. Only a later acceptance lets that one in again. A start also leaves out the blocks that an old member has kept beside their record.
A new leader also gets every drop before it builds. At first it got only the latest, and made a payment that had been given up while it was cut off (`v-evm/05`).
A lone signer that restarts has only its pool. That could still have a payment that had been given up, and lacked what waited behind a gap once it had been emptied (`v-evm/06`). It is now emptied at each drop, and filled again.

All eight scripts pass. That of `v-evm/03` failed in one of twelve runs, on crowded cores and with no logs kept. The old member may have led in it; that is not known.

## Test

In `examples/ethereum`: `TestADroppedSendersLaterPaymentIsNotMadeThoughThePoolHasItBack`, `TestADropOutlivesItsLeaderThoughTheNextHasMissedIt`, `TestBlocksThatAreDoneLeaveTheFileAndNoMemberBringsThemBack` and `TestRemovedTransactionsAreOfferedHoweverFarFinalityHasPassedThem`.
In `engineapi`: `TestBlocksThatAnEarlierReleaseHasKeptBesideTheirRecordAreDone`, `TestALoneSignersPoolLosesEachDropAtOnceAndKeepsWhatWaits` and `TestANewLeaderIsToldOfEveryDropBeforeItBuilds`.

## Cost

A block with drops takes two more round trips and a round of fsyncs. The file keeps 32 bytes for good of each removed block that had transactions, and 48 of each dropped transaction. If such a one is sent again, it does not outlast a restart of a lone signer. A sender who keeps having transactions given up can have the pool emptied at each block, which is then built twice. While a member of `695a081f` leads, it ignores the records.
