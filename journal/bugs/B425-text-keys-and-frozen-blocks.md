# B425. `tessel get` proved another key's value, and the Ethereum example exited after a reorg

## How it showed

Found by a tester of the clients, on real processes.

1. `tessel get` with a text key that is not UTF-8 printed the value of another key, as proved.
2. `examples/ethereum` accepted `dev_reorg 45` at block 70, and exited two seconds later.

## Cause

1. The parser of flags replaces each bad byte with U+FFFD.
2. go-ethereum's beacon calls every 32nd block final, and its freezer then moves those up to it to where `SetCanonical` cannot take them back.

## Fix

1. A text key with that character is refused, and must be given as hex.
2. The engine rewinds with `SetHead`, which also cuts the freezer back.

## Tests

`TestGetRefusesATextKeyThatItCannotReadExactly` and `TestAReorgTakesBackBlocksThatTheEngineHasFrozen`.

## Cost

None known.

## Review

A tester who did not write the fix found no fault on real processes. `tessel get` read or refused ten odd keys rightly. The Ethereum example went through 10 reorgs amid transfers, up to 100 deep,
below frozen blocks and back to block 0. After each a new transfer succeeded, and a gateway agreed with the engine on the balance.
