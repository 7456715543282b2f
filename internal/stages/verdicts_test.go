package stages_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
)

// weightlessAt is a chain of 90 blocks, of which one adds no weight.
func weightlessAt(w *world, height int) *block {
	invalid := w.grow(w.grow(w.genesis, height-1, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	return w.grow(invalid, 90-height, everyTwoSeconds)
}

func TestAHeaderThatWasLinkedUnderAHigherCheckpointHaltsUnderALowerOne(t *testing.T) {
	// The lowest that it never had, one inside it, and the old checkpoint, whose parent came last.
	for _, height := range []int{21, 40, 70} {
		w := newWorld()
		tip := weightlessAt(w, height)
		n := skipped(t, w, tip, stages.Config{})
		n.fillGap(tip)
		n.wantMode(stages.Live)
		n.restartWith(tip.at(20).ref())
		n.wantMode(stages.Halted)
		n.restartWith(tip.at(70).ref())
		n.fillGap(tip)
		n.wantMode(stages.Live)
	}
}

func TestAHeaderBelowACheckpointThatWasRaisedHaltsOnceThatIsTakenBack(t *testing.T) {
	w := newWorld()
	tip := weightlessAt(w, 40)
	n := start(t, w, stages.Config{Checkpoint: tip.at(30).ref()})
	n.certify(tip.at(80))
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	n.announce(tip)
	n.wantMode(stages.Live)
	n.restartWith(tip.at(30).ref())
	n.wantMode(stages.Halted)
}

func TestBlocksThatFilledAGapWithoutTheRuleAreJudgedByIt(t *testing.T) {
	for name, filler := range map[string]stages.Config{
		"under none":    {},
		"under another": {Rule: notAtHeight(1000), RuleName: "lax"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75), RuleName: "strict"})
			n.config.Rule, n.config.RuleName = filler.Rule, filler.RuleName
			n.cutPower()
			n.fillGap(tip)
			n.wantBlocks(tip, 1, 90)
			n.config.Rule, n.config.RuleName = notAtHeight(75), "strict"
			n.cutPower()
			n.fillGap(tip)
			n.wantMode(stages.Halted)
		})
	}
}

func TestAVerdictOnABlockThatIsGoneOutlastsAChangeOfRule(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75), RuleName: "first"})
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.config.History, n.config.RuleName = 5, "second"
	n.stop()
	n.spoil("blocks", tip.at(75).Body.Bytes())
	n.mustBoot()
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}

func TestAVerdictOnAHeaderOutlastsAChangeOfRule(t *testing.T) {
	w := newWorld()
	tip := weightlessAt(w, 40)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(1000), RuleName: "first"})
	n.fillGap(tip)
	n.config.RuleName = "second"
	n.restartWith(tip.at(30).ref())
	n.wantMode(stages.Halted)
}

func TestALowerVerdictOutlastsARuleThatPassesTheHighest(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(40), RuleName: "first"})
	n.fillGap(tip)
	n.stop()
	n.spoil("blocks", tip.at(40).Body.Bytes())
	n.withheld[tip.at(40).ref()] = true
	n.config.Rule, n.config.RuleName = notAtHeight(60), "second"
	n.mustBoot()
	n.fillGap(tip)
	if highest := n.store.Progress().Verdicts.Highest(); highest.Height != 60 {
		t.Fatal("the highest verdict is on", highest)
	}
	n.config.Rule, n.config.RuleName = notAtHeight(1000), "third"
	n.restartWith(tip.at(30).ref())
	n.serve()
	n.wantMode(stages.Halted)
}

// B848. The node has the headers of both blocks, and a snapshot passes them under a checkpoint that was raised.
func TestEveryInvalidHeaderThatASnapshotPassesKeepsItsVerdict(t *testing.T) {
	w := newWorld()
	lower := w.grow(w.grow(w.genesis, 39, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	higher := w.grow(w.grow(lower, 19, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	tip := w.grow(higher, 30, everyTwoSeconds)
	n := start(t, w, stages.Config{Checkpoint: tip.at(30).ref()})
	n.certify(tip.at(80))
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	n.announce(tip)
	n.wantMode(stages.Live)
	n.cutPower()
	if p := n.store.Progress(); p.Verdicts.Highest() != higher.ref() || !slices.Contains(p.Verdicts, lower.ref()) {
		t.Fatalf("the saved verdicts are on %s and %v", p.Verdicts.Highest(), p.Verdicts)
	}
}
