# B1167. One proof at the finalized block took a node far past its memory bound

## How it showed

Reports `clients/08` and `store/01`, by two testers (models). With many short-lived keys above finality, a node with 1,000 keys took 1,760 MiB. That broke P50.

## Cause

A reader of the past loaded every leaf that history had replaced under a page. That included keys which were absent then and are absent now, and nothing bounds those.

## Fix

After 384 absent keys the reader lists the page's own paths, and drops each further absent key that the page lacks. Proofs, scans, chunks and the salvage share that code.

The first version took a second reader from the pool for this. That kept several very large readers alive, and `TestASmallBudgetRunsFewTasksAtOnce` failed in about a third of its runs. It now takes none, and a reader that has grown large is not pooled.

## Tests

`TestReadingThePastKeepsNoKeysThatCameAndWent`. Seen to fail without the fix.

## Cost

Such a page is read twice. The time of the read still grows with the history under the page.
