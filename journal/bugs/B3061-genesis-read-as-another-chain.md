# B3061. A hand-edited genesis file could start another chain

**Fixed.**

## How it showed

A tester (a model) edited files by hand. A genesis without `block0` or its `time` was taken, as a chain with another first block. Of a name that was given twice the last value counted. A stray `}` passed, and a key file with two keys gave the first.

## Cause

Package `json` reads an absent number as zero, lets a later name replace an earlier one in any case of letters, and does not count `}` or `]` as more input. `pem.Decode` stops at the first block.

## Fix

Each is refused, with its line. Zero is a valid time, so a chain that was begun by such a file goes on with `"block0": {"time": 0}`, and the message says so. A value of the wrong type is described without Go's names.

A second pass saved genesis, key and settings files in 63 other ways, as editors and people do. None was misread, but a no-break space or a curly quote was named by its first byte, as 'Â', in JSON and in TOML. The message now gives the character.
The second client read a `time` in quotes as hex, and now refuses it, as the JavaScript verifier did. Both are handed a parsed object, so neither can see a name that was given twice.

## Tests

`TestAGenesisFileThatCouldBeReadAsAnotherChainIsRefused`, `TestATimeOfZeroNamesTheChainThatAFileWithoutOneBegan` and `TestAFileOfTwoKeysIsRefused`.

## Cost

Such files must be corrected before an upgrade.
