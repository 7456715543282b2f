// This writes ../d759740e-stall.zip, in the way that terms_test.go describes.
package stages_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
)

// Each node is at block 150, with 10 final and all but the last 20 headers on disk only. It ends in a power cut.
func TestWriteStalledDirectories(t *testing.T) {
	for name, story := range map[string]func(n *node, tip, rival *block){
		"stalled":  func(*node, *block, *block) {},
		"gathered": func(n *node, _, rival *block) { n.gather(rival) },
		"reorged": func(n *node, _, rival *block) {
			n.announce(rival)
			n.wantHead(rival)
		},
		"linking": func(n *node, tip, _ *block) {
			n.OfferCertificate(tip.at(100).certificate())
			for runs := n.store.Progress().Final; len(runs) < 2 || runs[1].First > 60; runs = n.store.Progress().Final {
				n.step()
			}
		},
	} {
		w := newWorld()
		w.transactionBytes = 32
		tip := w.grow(w.genesis, 150, everyTwoSeconds)
		rival := w.grow(tip.at(40), 111, everyTwoSeconds)
		n := start(t, w, stages.Config{WindowHeaders: 16, UnfinalHeaders: 20, AllowStaleStart: true})
		n.push(tip.at(10).after(0)...)
		n.certify(tip.at(10))
		n.pour(tip.after(10))
		flush(n)
		story(n, tip, rival)
		if _, err := vfs.Clone(n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), vfs.Default, "", filepath.Join(os.Getenv("OUT"), name)); err != nil {
			t.Fatal(err)
		}
	}
}
