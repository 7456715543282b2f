# B1623. The race detector itself crashed in a test of the sequencer

## How it showed

A developer (a model) repeated the sequencer's new tests under the race detector. One of over 500 runs ended with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`. The product is not affected.

## Cause

In Go 1.26.8, all timers of a `synctest` bubble share one context of the detector. A goroutine that reads the channel of a due timer fires that timer itself, so two threads can use the context at once.
[Go's issue 78156](https://github.com/golang/go/issues/78156) also reports a failed check under `synctest`.

## Fix

Under the detector, the sequencer's bubbles run on one thread. A test of eight goroutines that only read due timers crashed in 8 of 8 runs on four threads, 7 of them with that message, and in none of 8 on one.
That is `testmark.OnFakeClock`. Other packages' older bubbles were left as they are, since none was seen to crash.

## Tests

No test holds a fault of the toolchain. `TestADeposedLeadersHeavierBlocksReplaceNoneThatAreConfirmed` is the one that crashed.

## Cost

The detector sees fewer interleavings in those tests, though it still reports accesses that nothing orders. Without the detector they run on several threads, as before.
