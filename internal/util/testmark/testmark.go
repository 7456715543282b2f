// Package testmark marks the tests that a plain `go test` leaves out: those that show a bug which is
// still open, and those that are long or need many cores. Command lab/marked runs them all, in CI.
package testmark

import "os"

// Variable names the environment variable that makes marked tests run, when it is not empty.
const Variable = "TESSEL_MARKED"

// A marked test logs one of these, from which lab/marked learns what to expect of it.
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

// Long marks a test that must pass, but takes too long or too many cores for every run of the tests.
func Long(t Test) {
	t.Helper()
	mark(t, "it is long", MustPass)
}

func mark(t Test, reason, expectation string) {
	t.Helper()
	if os.Getenv(Variable) == "" {
		t.Skip(reason + "; run it with " + Variable + "=1, or with `go run ./lab/marked`")
	}
	t.Log(expectation)
}
