# B1042. Three seconds of read errors made a signer empty its state

## How it showed

Report `leads/10`. Found by a tester (a model) on real processes. Reads of a standby's state failed with `EIO` for 3 s. It emptied the state, though no byte was damaged (P13).

## Cause

Any failed read counted as damage, and any damage emptied the state.

## Fix

One function empties the state, and it takes a proof: wrong or missing bytes, a lost branch, or 30 s of `EIO` on a disk that answers other reads. Until then the state is opened and read again.
It is behind `outage.Fence`, as a node's is. The fence alone would not do, since it passes on `EIO` while any other file can be read.

After real damage the signer keeps what is sound, and fetches the rest from its node. It still builds the whole state again if the way back to the final block is damaged, or if it may not fetch a state.

## Tests

`TestAStateIsEmptiedOnlyForReadErrorsThatLastOnADiskThatAnswers`, `TestASignerKeepsWhatIsSoundInADamagedState` were seen to fail without the fix. `TestALoneSignerCarriesOnAfterItsDiskHasDroppedOut` holds that the fence stops no signer.

## Cost

The repair of a real bad sector begins 30 s later.
