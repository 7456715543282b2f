# B3081. `doctor` said that nothing was wrong with a node that was not ready

**Fixed.** A diagnosis used only work that had ended, and had no rule that tied it to `/readyz`.

## How it showed

In the run of [B3080](B3080-hung-disk-lets-the-refusal-lapse.md), `doctor` said "Nothing is wrong" after 30 s and after 90 s of a hung disk.

## Cause

`slow-disk` took the median of finished saves, and one that hangs never finishes. Each finding had its own condition, so a refusal that none foresaw had none.

## Fix

The stages publish when each queue's oldest job began, and `slow-disk` and `slow-work` judge that. `not-ready` comes from the same function as `/readyz`.

## Tests

`monitor.TestANodeThatIsNotReadyAlwaysHasAFindingThatSaysWhy`, and new cases in `TestEachAilmentGetsItsOwnFindingAndNoOther`.

## Cost

A node that is catching up has one more warning.
