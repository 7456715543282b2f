# B3245. A cut into the last copy of the manifest in the pages is not reported

**Open.** If a state's newest `.pages` or `.mirror` file loses only its last few kilobytes, no log says so. They hold a spare copy of the manifest, of which three others remain, and the next checkpoint writes it again.

Kind: lesser. Promise: 2: P13.

## How it showed

A tester (a model) ran the job `state-files` with the seed 4247, and a cut of the mirror was not named. By hand, with a manifest of 8.9 kB, cuts of 100 and 1,000 bytes were not reported, and one of 20,000 was. `28fb20fa` does the same.
Another tester (a model) met it again, in `tessel db check` and at a start (`promises/04`).

## Cause

The manifest lists how long each file must be, and its copy is appended after that.

## Tests

`statedb.TestACutIntoTheLoggedCopyOfTheManifestIsReported`.
