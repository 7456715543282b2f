package adversary_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

func TestABacklogCannotBeAnnouncedBeforeItsSourceDoes(t *testing.T) {
	testmark.Slow(t)
	s, err := scenario.Load("../../scenarios/attacks/foretell.yaml")
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.Run(t.Context(), s.Plan(1), sim.Options{})
	if err == nil {
		err = report.New(run, s).Err()
	}
	if err != nil {
		t.Fatal(err)
	}
}
