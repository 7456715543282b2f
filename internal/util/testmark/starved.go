package testmark

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Within returns a context that ends with the test, or after a time that leaves out what the process has lost by waiting
// for a processor. So a limit on work holds on a starved machine too, while sleeps and hangs count in full.
// Where the system does not report those waits, it is a plain timeout.
func Within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	at, threads := time.Now(), readThreads()
	go func() {
		defer cancel()
		for limit > 0 {
			select {
			case <-ctx.Done():
				return
			case <-time.After(100 * time.Millisecond):
			}
			now, next := time.Now(), readThreads()
			var used threadTimes
			for id, times := range next {
				used.ran += times.ran - threads[id].ran
				used.waited += times.waited - threads[id].waited
			}
			limit -= used.unstarved(now.Sub(at))
			at, threads = now, next
		}
	}()
	return ctx
}

// threadTimes is how long threads have had a processor, and have waited for one.
type threadTimes struct{ ran, waited time.Duration }

// unstarved is about how long some time that has passed would have been without the waits.
func (t threadTimes) unstarved(passed time.Duration) time.Duration {
	busy := t.ran + t.waited
	if busy <= passed {
		return passed - t.waited
	}
	return time.Duration(float64(passed) * float64(t.ran) / float64(busy)) // several threads were busy at once
}

func readThreads() map[string]threadTimes {
	threads := map[string]threadTimes{}
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // the pattern is sound
	for _, path := range paths {
		var t threadTimes
		text, _ := os.ReadFile(path) // empty if the thread has ended
		if _, err := fmt.Sscan(string(text), &t.ran, &t.waited); err == nil {
			threads[path] = t
		}
	}
	return threads
}
