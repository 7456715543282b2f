# B2080. A doctored record of `lapsed.py` could be a lawful one

## How it showed

A reviewer of B2060 (a model) foresaw it, and `outside/lapsed` then failed in one of its first three runs with "MISSED never_refused".

## Cause

The doctoring repeats the first call that ends on a lapsed status. A call with `minHeight` waits for 300 ms, so it may have begun during the refusal. Each copy then showed a refusal too, and the judge rightly let them pass.

## Fix

Both statuses of each copy are the lapsed one. The judge is unchanged.

## Tests

The record that failed is now caught in both ways, and so is one that had passed.

## Cost

None.
