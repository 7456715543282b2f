package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// followsBeside gives a node so many certificates, 2 s apart, for later blocks that nobody has.
// Its one peer then gets new blocks, each of which must reach the node within 6 s.
func followsBeside(t *testing.T, certificates int) {
	w := newWorld(t, 2)
	head := tip(w.grow(nil, 5, kb))
	line := w.grow(head, 250, kb)
	n, honest := w.holder(head), w.holder(head)
	honest.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			status.Following = true // as if it had not heard of those certificates
		}
		send(m)
	}
	n.dial(honest)
	n.host.Call(func() {
		for i := range certificates {
			n.After(time.Duration(i)*2*time.Second, func() { n.stages.OfferCertificate(w.certify(line[50+3*i])) })
		}
	})
	w.run(20 * time.Second)
	for i, b := range line[:5] {
		honest.publish(line[i:i+1], n)
		if lag := w.reach(b.Header, 10*time.Minute, n); lag > 6*time.Second {
			t.Errorf("block %d took %v", b.Header.Height, lag)
		}
		w.run(2 * time.Second)
	}
}

func TestNewBlocksComeAtOnceWithNoCertificateAhead(t *testing.T) {
	followsBeside(t, 0)
}

func TestCertificatesForBlocksThatNobodyHasDoNotDelayNewBlocks(t *testing.T) {
	followsBeside(t, 60)
}
