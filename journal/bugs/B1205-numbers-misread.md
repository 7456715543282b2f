# B1205. `history = 100.000` was read as 100, and the node deleted its blocks

## How it showed

Report `reports/05`. Found by a tester (a model) of users' reports. The node pruned 225 of its first 300 blocks (P49, P17). `--height 01000000` was read as 262,144.

## Cause

A TOML float was printed back without its zeros. The parser of flags takes a leading zero for octal.

## Fix

A bare float is refused with its line. Whole numbers are read in base 10. A size such as `5.000kB`, whose dot can mean either, is refused too.

## Tests

`TestALeadingZeroDoesNotMeanOctal`, and three cases of `TestASettingIsRefusedWithItsLineByTheNodeAndByConfigAlike`.

## Cost

A file with `upload-limit = 5e6` or `memory = "1.125GB"` must be respelt.
