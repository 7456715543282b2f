package finality_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/stages/stagetest"
)

func TestACertificatesRunGrowsDownwardsUntilItJoinsTheFirst(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 6)
	p.Finality.Offer(stagetest.Certify(blocks[5]))
	p.Headers.Offer(blocks[3:].Headers()...)
	if runs := p.Finality.Runs(); len(runs) != 2 || !p.Finality.Awaits(blocks[2].Header.Ref()) {
		t.Fatalf("the runs are %+v", runs)
	}
	p.Headers.Offer(blocks[:3].Headers()...)
	if runs := p.Finality.Runs(); len(runs) != 1 || runs[0].Last != 6 {
		t.Fatalf("the runs are %+v", runs)
	}
}

func TestTheCertificateOnlyMovesUp(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 3)
	p.Finality.Offer(stagetest.Certify(blocks[2]))
	if p.Finality.Offer(stagetest.Certify(blocks[0])) || p.Finality.Certificate().Block.Height != 3 {
		t.Fatal("an older certificate has replaced a newer one")
	}
}

func TestACertificateRulesOutAHeavierRivalBeforeItsOwnBlockHasCome(t *testing.T) {
	p, rival := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 3, stagetest.Heavier)
	p.Headers.Offer(rival.Headers()...)
	p.Finality.Offer(stagetest.Certify(stagetest.Grow(stagetest.Genesis, 2)[1]))
	if !p.Node(rival[2]).Dead() || p.Finality.Halted() {
		t.Fatalf("the rival is dead: %v; halted: %q", p.Node(rival[2]).Dead(), p.Finality.HaltReason())
	}
}

func TestCertificatesOfTwoBranchesHaltTheNode(t *testing.T) {
	blocks, rival := stagetest.Grow(stagetest.Genesis, 4), stagetest.Grow(stagetest.Genesis, 4, stagetest.Heavier)
	for _, contradicted := range rival[1:] { // below, at and above the first certificate
		p := stagetest.New(t, stagetest.Config{})
		p.Headers.Offer(slices.Concat(blocks, rival).Headers()...)
		p.Finality.Offer(stagetest.Certify(blocks[2]))
		p.Finality.Offer(stagetest.Certify(contradicted))
		if !p.Finality.Halted() {
			t.Errorf("a rival certificate at height %d does not halt the node", contradicted.Header.Height)
		}
	}
}
