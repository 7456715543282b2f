package sequencer_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/seal"
)

func TestTheStatusNamesProgramsThatKeepGivingUpTheLead(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		a.seal(1)
		for round := range 2 {
			if err := a.obstacle(); err != nil {
				g.Fatalf("after %d rounds it has the obstacle: %v", round, err)
			}
			for _, m := range g.members {
				if !m.leads() {
					g.Fatal("it does not lead")
				}
				g.check(m.PassLead(g.Context()))
			}
		}
		if err := a.obstacle(); err == nil || !strings.Contains(err.Error(), "given up the lead 2 times") {
			g.Fatal("its obstacle is", err)
		}
		a.seal(1)
		g.check(a.obstacle())
	})
}

func TestAMemberWhoseKeyHasFailedIsUnfitUntilThatSignsAgain(t *testing.T) {
	for _, fault := range []string{"hangs", "fails"} {
		withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
			key := &faultyKey{Signer: a.key}
			a.cfg.Key = key
			a.reopen()
			a.seal(1)
			defer b.run(func(*seal.Sealed) {})()
			a.key.setBroken(true)
			if _, err := a.build().Seal(g.Context()); err == nil {
				g.Fatal("it has signed")
			}
			hang, cancel := context.WithCancel(g.Context())
			defer cancel()
			if fault == "hangs" {
				key.hang.Store(&hang)
				a.key.setBroken(false)
			}
			defer a.run(func(*seal.Sealed) {})()
			if time.Sleep(10 * time.Second); a.obstacle() == nil {
				g.Errorf("it is fit, though its key %s", fault)
			}
			a.key.setBroken(false)
			cancel()
			time.Sleep(time.Second)
			g.check(a.obstacle())
		})
	}
}
