package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// losesItsFirstLog has a node answer, lose power, and start with its only log empty. On disk its state is at block 0, and it has no index.
func losesItsFirstLog(t *testing.T, harm func(n *node)) {
	w := newWorld()
	former := w.grow(w.genesis, 8, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.push(former.after(0)...)
	n.wantHead(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose()
	harm(n)
	n.empty(n.newestLog())
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.announce(former.at(4))
	n.pass(time.Minute)
}

// B955.
func TestAYoungNodeNoticesAnEmptyLogBesideADamagedTail(t *testing.T) {
	losesItsFirstLog(t, func(n *node) {
		for _, path := range expand(headRecord) {
			n.flip(path, func(int) int { return 20 })
		}
	})
}

func TestAYoungNodeNoticesAnEmptyLogBesideASoundTail(t *testing.T) {
	losesItsFirstLog(t, func(*node) {})
}

func TestAStartThatIsCutShortForgetsNoDamagedTailOfAYoungNode(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{nil, {"blocks/MANIFEST", "blocks/00000001.log"}} {
		w := newWorld()
		former := w.grow(w.genesis, 8, signedAt(-time.Second))
		n := start(t, w, stages.Config{AllowStaleStart: true})
		n.push(former.after(0)...)
		n.cutPowerAndLose(lost...)
		n.empty(headRecord)
		n.empty(n.newestLog())
		for i, fs := range cutsOfAStart(t, w, n.snapshotOfDisk()) {
			t.Run(fmt.Sprint(lost, i), func(t *testing.T) {
				n := newNode(t, w, fs, n.config)
				n.damaged = true
				n.mustBoot()
				n.mustNotAnswerBelow(former)
				n.announce(former.at(4))
				n.pass(time.Minute)
			})
		}
	}
}
