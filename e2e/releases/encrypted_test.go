package releases

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

func TestEncryptedBlocksPassThroughNodesOfTheLastRelease(t *testing.T) {
	testmark.Slow(t)
	old, next := released(t, "28fb20fa"), current(t)
	w := newNetwork(t)
	w.stopLoad() // these blocks write nothing
	own := w.add("signer's node", next)
	between := w.add("old", old, "--pin", w.address(own))
	w.add("new behind the old", next, "--hidden", "--pin", w.address(between))
	node, keys := client.New(own.submit), refchain.NewNetwork(1)
	defer node.Close()

	tip, diff := keys.Genesis.Block().Header, chain.NewDiff(nil)
	for range 30 {
		transaction := make([]byte, 600<<10)
		rand.Read(transaction)
		draft := seal.Draft{Parent: tip, Body: chain.NewBody([][]byte{transaction}, diff), Diff: diff, StateRoot: tip.StateRoot, Encrypted: true}
		sealed, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(draft)
		check(t, err)
		check(t, sealed.SubmitTo(t.Context(), node))
		tip = sealed.Header
		time.Sleep(100 * time.Millisecond)
	}
	for _, m := range w.members {
		m.await(t, func(s api.Status) bool { return s.Head == tip.Ref() })
		if w.report(m); strings.Contains(m.Said(), "segments are unusable") {
			t.Errorf("%s could not use some segments", m.name)
		}
	}
}
