# B1173. `--snapshot URL` called a whole file cut short, if one answer ended early

## How it showed

Reports `tools/12` and `spec/02`, by two testers (models). A short range, an answer with no length, or a connection that closed before its answer stopped the node. P95 says that a download carries on.

## Cause

Every end of an answer was taken for the end of the file.

## Fix

The download asks again. It believes an end only if a second answer ends there too, and the server has named no larger size. A range with the size `*` is accepted.

## Tests

Four more servers in `TestADownloadCarriesOnWhereItWas`. Seen to fail without the fix. `TestADownloadThatEndsTwiceAtOnePlaceIsCutShort` holds the other side.

## Cost

A file that really is cut is asked for once more.
