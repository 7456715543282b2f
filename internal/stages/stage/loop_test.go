package stage_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
)

// recorded makes a loop that notes what its hooks and its one listener hear, in order.
func recorded() (*stage.Loop, *stagetest.Env, *[]string) {
	env, heard := stagetest.NewEnv(), new([]string)
	note := func(what string) func() { return func() { *heard = append(*heard, what) } }
	l := stage.NewLoop(env, slog.New(slog.DiscardHandler), stage.Hooks{Work: note("work"), Failed: note("failed")})
	l.Listen(stage.Listener{Saved: func(*chain.Header) { note("saved")() }, Fatal: func(error) { note("fatal")() }})
	return l, env, heard
}

func want(t *testing.T, heard *[]string, events ...string) {
	t.Helper()
	if !slices.Equal(*heard, events) {
		t.Fatalf("heard %q, not %q", *heard, events)
	}
}

func TestListenersHearOfAnEventOnlyAfterTheWorkThatFollowsIt(t *testing.T) {
	l, _, heard := recorded()
	l.Handle(func() { l.NotifySaved(stagetest.Genesis.Header) })
	want(t, heard, "work", "saved")
}

func TestListenersAreNotCalledFromInsideAnotherPolicysCall(t *testing.T) {
	l, env, heard := recorded()
	l.NotifySaved(stagetest.Genesis.Header)
	l.React()
	want(t, heard, "work")
	env.Pass(0)
	want(t, heard, "work", "saved")
}

func TestAFailureIsReportedOnceAndNoCallbackFollowsIt(t *testing.T) {
	l, env, heard := recorded()
	l.After(time.Second, func() { t.Error("a timer ran") })
	l.Do(machine.Save, machine.Cost{}, func() {}, func() { t.Error("a job's callback ran") })
	first := errors.New("the disk is full")
	l.Handle(func() {
		l.Fail(first)
		l.Fail(errors.New("and broken"))
	})
	env.Pass(time.Minute)
	want(t, heard, "failed", "work", "fatal")
	if l.Err() != first {
		t.Fatal(l.Err())
	}
}
