package stages_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// An operator tries checkpoints and rules at random, while the node loses its state, skips and replays. Some
// checkpoints are on branches that lost, of which peers have only headers. So nothing can be built on those.
func TestNoMixOfCheckpointsRulesAndSkipsKeepsANodeFromTheTip(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds, testmark.Seeds(16)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(), seeded(seed)
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			from, n := source(t, w, tip), start(t, w, stages.Config{History: r.Uint64N(2) * 5, AllowStaleStart: true})
			n.damaged = true // a wrong checkpoint rules out what was promised
			var story []string
			defer func() {
				if t.Failed() {
					t.Logf("after:\n%s\nthe node has %+v", strings.Join(story, "\n"), n.store.Progress())
				}
			}()
			restart := func(checkpoint chain.Ref) string {
				if r.IntN(2) == 0 {
					n.stop()
					if r.IntN(4) == 0 {
						n.loseState()
					}
					n.config.Checkpoint = checkpoint
					n.mustBoot()
				} else {
					n.config.Checkpoint = checkpoint
					n.cutPower()
				}
				return fmt.Sprint("start under ", checkpoint)
			}
			for top := uint64(10); top <= 80; top += r.Uint64N(8) {
				some, did := tip.at(top-r.Uint64N(min(top-3, 20))), ""
				switch r.IntN(10) {
				case 0:
					did = restart(some.ref())
				case 1:
					n.config.Rule, n.config.RuleName = []chain.Rule{nil, anyBlock{}}[r.IntN(2)*int(1-n.config.History/5)], fmt.Sprint(r.IntN(2))
					did = restart(chain.Ref{})
				case 2:
					wrong := w.grow(some.parent.parent, 2)
					n.withheld[wrong.ref()], n.withheld[wrong.parent.ref()] = true, true
					did = "wrong " + restart(wrong.ref())
				case 3, 4:
					did = fmt.Sprint("certify ", some.ref())
					n.certify(some)
				case 5:
					n.firstBlock = some.Header.Height * r.Uint64N(2)
					n.firstHeader = n.firstBlock * r.Uint64N(2)
					did = fmt.Sprint("the peer begins at ", n.firstBlock, n.firstHeader)
				case 6, 7:
					did = fmt.Sprint("wait at ", top)
					for range 1 + r.IntN(2)*12 {
						n.announce(tip.at(top))
					}
				default:
					did = fmt.Sprint("sync to ", top)
					n.sync(from, tip.at(top), time.Duration(1+r.IntN(2)*60)*time.Second)
				}
				s := n.Status()
				story = append(story, fmt.Sprintf("%s: %s at %d, final %d, base %d, snapshot %v", did, s.Mode, s.Head.Height, s.Finalized.Height, s.Base.Height, s.SnapshotShare))
			}
			n.firstBlock, n.firstHeader = 0, 0
			restart(tip.at(80).ref())
			n.certify(tip.at(85))
			n.sync(from, tip, 5*time.Minute)
			n.wantHead(tip)
			n.wantMode(stages.Live)
		})
	}
}

// The state on disk is still on the branch that lost, at a greater height than the final block.
func TestANewRuleNeedsNoFinalBlockThatWasNeverApplied(t *testing.T) {
	w, n, tip := following(t, 10)
	final := w.grow(tip.at(5), 1)
	flush(n)
	n.withheld[final.ref()] = true
	n.certify(final)
	n.config.Rule = anyBlock{}
	n.cutPower()
	n.push(final)
	n.wantHead(final)
}

func TestInspectingADirectoryUnderOtherTermsWritesNothing(t *testing.T) {
	n, _, tip := linkedToALostBranch(t)
	files := n.fs.(*vfs.MemFS).String
	before := files()
	plan, err := finality.Inspect(n.store, n.state, finality.Config{
		Genesis: n.config.Genesis, Checkpoint: tip.at(70).ref(), Rule: notAtHeight(40), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil || files() != before {
		t.Fatalf("the files were\n%s\nand are\n%s\n%v", before, files(), err)
	}
	if err := plan.Apply(); err != nil || files() == before {
		t.Fatal("the plan has changed nothing:", err)
	}
	if saved := n.store.Progress(); saved.Terms.ID() != plan.Terms.ID() || finality.HaltOf(saved.Evidence, saved.Terms).Halted() {
		t.Fatalf("it has saved %+v", saved)
	}
}

// The first conflict is with a higher certificate, and ends with its checkpoint.
func TestACertificateAgainstAppliedBlocksOutlastsTheirCheckpointAfterAnEarlierConflict(t *testing.T) {
	w, n, head := following(t, 10)
	tip, rival := w.grow(head, 70), w.grow(head, 10)
	n.damaged, n.firstBlock, n.firstHeader = true, 100, 100
	n.restartWith(w.grow(tip.at(79), 1).ref())
	n.certify(tip)
	n.certify(w.grow(tip, 5))
	n.wantMode(stages.Halted)
	n.restartWith(rival.ref())
	n.push(rival.after(10)...)
	n.pass(stages.GatherTime)
	n.wantHead(rival)
	n.certify(tip.at(15))
	n.wantMode(stages.Halted)
	n.restartWith(chain.Ref{})
	n.pass(time.Second)
	n.wantMode(stages.Halted)
}
