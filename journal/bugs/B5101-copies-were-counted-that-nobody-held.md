# B5101. Transactions with hashes were lost, since members that lacked them were counted

**Fixed.** A copy counts only if a voter holds it, and every member is asked until it has answered.

## How it showed

A model, as a tester, found the first two on real processes, and the others by reading.

- `evm/04`: one standby was paused, the other restarted, and the lead moved. 4,999 of 5,000 payments with hashes reached no block.
- `evm/06`: while a lost member was being replaced, every send failed, and a change of leader stopped the chain.
- A standby counted as holding a copy that its geth had refused as underpriced. A failover then made the cancelled payment.
- A standby could give up a transaction on the word of a pool that was a block behind.
- Any member's key was taken at any member's address, so one machine with two names counted twice.

## Cause

A restarted member counted itself, took the first answer, and gave the others 250 ms. The empty member answers first. Majorities were taken of all listed members, with or without a vote. A standby's geth judged each copy.

## Fix

A standby stores a copy with no call to its geth. The leader's stamp says which version is the later. A leader asks every member in its term, and a standby asks each once after its start. That is not ready until it has heard every voter that the group hears.
Majorities are of the voters, which the group's status now marks. Only a leader gives a transaction up, after asking the state. A caller checks the key against the address.

The scripts of `evm/04` and `evm/06` pass.

## Test

In `examples/ethereum`: `TestALeaderTakesWhatAMemberKeepsThoughOneThatHadRestartedAnsweredFirst`, `TestAMemberThatHasNoVoteIsNotNeededForAMajority` and `TestAStandbyHoldsACopyThatItsPoolWouldRefuse`.
In `engineapi`: `TestATransactionIsGivenUpWhenItCannotBePaidForOrHasWaitedTooLong` and `TestOneMemberAtTwoAddressesIsTakenOnlyAtItsOwn`.

## Cost

Members have two new requests. Beside a member of `695a081f`, each batch of copies takes a second round trip. While four members vote, a hash needs three of them, as a block does.
