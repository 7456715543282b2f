// Package testmark marks the tests that a plain `go test` leaves out: those that show a bug which is
// still open, and those that take long. CI runs them all.
package testmark

import "os"

// Variable names the environment variable that makes marked tests run, when it is not empty.
const Variable = "TESSEL_MARKED"

// OnlySlow is the value of Variable that runs the Slow tests and no other marked ones.
const OnlySlow = "slow"

// A marked test logs one of these, from which CI learns what to expect of it.
const (
	MustFail = "testmark: expected to fail:"
	MayFail  = "testmark: expected to fail in some runs:"
	MustPass = "testmark: expected to pass"
)

// Test is the part of testing.TB that marking needs.
type Test interface {
	Helper()
	Log(args ...any)
	Skip(args ...any)
}

// KnownBug marks a test or subtest that fails in every run, because of the open bug that it names.
// CI fails if it passes, so that the mark is taken off when the bug is fixed.
func KnownBug(t Test, bug string) {
	t.Helper()
	mark(t, "it shows the open bug "+bug, MustFail+" "+bug)
}

// KnownRace marks a test that shows an open bug only when the timing allows. CI reports how it ended.
func KnownRace(t Test, bug string) {
	t.Helper()
	mark(t, "it can show the open bug "+bug, MayFail+" "+bug)
}

// Slow marks a test that takes about a second of CPU or more, or waits for several seconds.
// CI runs it without the race detector, and also with it where there are goroutines.
func Slow(t Test) {
	t.Helper()
	if os.Getenv(Variable) != OnlySlow {
		mark(t, "it is slow", MustPass)
	}
}

// Long marks a test that takes too long or too many cores for the race detector. CI runs it without.
func Long(t Test) {
	t.Helper()
	mark(t, "it is long", MustPass)
}

// Seeds says how many seeds a sweep tries: one in a plain `go test`, and all wherever Slow tests run.
func Seeds(all uint64) uint64 {
	if os.Getenv(Variable) == "" {
		return 1
	}
	return all
}

func mark(t Test, reason, expectation string) {
	t.Helper()
	if value := os.Getenv(Variable); value == "" || value == OnlySlow {
		t.Skip(reason + "; run it with " + Variable + "=1")
	}
	t.Log(expectation)
}
