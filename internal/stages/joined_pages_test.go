package stages_test

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestACertificateBelowALostHeaderOfJoinedPagesIsObeyed(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, lost := range []uint64{108, 113, 123} {
		for _, ofRival := range []bool{false, true} {
			t.Run(fmt.Sprintf("header %d, rival %t", lost, ofRival), func(t *testing.T) {
				t.Parallel()
				n, tip := onTrunk(t)
				n.spoil("blocks", tip.at(lost).Header.Encode())
				if ofRival {
					tip = n.world.grow(tip.at(97), 5, everyTwoSeconds)
					n.OfferCertificate(tip.at(100).certificate())
					n.pass(0)
					n.push(tip.after(97)...)     // and no peer has the lost header any more
					n.pass(liveness.DataTimeout) // the headers above it look like a withheld chain
				} else {
					n.certify(tip.at(100))
					for range 10 {
						n.serve()
					}
				}
				n.wantChain(tip, 100)
			})
		}
	}
}
