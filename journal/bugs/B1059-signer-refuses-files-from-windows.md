# B1059. A signer refused a genesis that its node accepted, and a sound key

## How it showed

Report `reports/07`. Found by a tester (a model) on real processes. The files had a byte-order mark, or were in UTF-16. The errors did not name the cause.

## Cause

Only the command decoded such files, and not `ParseGenesis` or `ReadKey`.

## Fix

Both decode the text. `ReadKey` takes an indented key, and says if it finds a public, encrypted or other one. An error of syntax or type in a genesis has its line.

## Tests

`TestASignersFilesAreReadHoweverTheyWereSaved`, `TestARefusalOfASignersFileNamesTheCause` were seen to fail without the fix.

## Cost

Package `chain` depends on `golang.org/x/text`.
