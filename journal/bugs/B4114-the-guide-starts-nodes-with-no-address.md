# B4114. The guide to an Ethereum chain started three nodes with no bootstrap address

**Fixed.** Its loop waits for text that is an address.

## How it showed

`script/evm-guide` hung the first time that a tester (a model) ran it through `.ci/run`, before any release. Three nodes had exited with `--bootstrap: missing value`.

## Cause

The first node was not yet up, so `tessel status` printed nothing. Debian's jq 1.6 exits with 0 for no input, even with `-e`.

## Test

`e2e/evm/guide.test.js` follows the page. It meets this case only when the node is slow to start.
