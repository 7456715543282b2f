package liveness

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

// Proof says that a signed header covers a nonce which this node drew in this run.
type Proof struct {
	Header *chain.Header // its signature has been checked
	Final  chain.Ref     // the final block that its challenge names; zero if it names none
	Drawn  time.Time     // when the nonce was drawn, by the Env's clock
}

// Proved takes a proof.
func (m *Monitor) Proved(p Proof) {
	m.prompt = m.prompt || m.loop.Now().Sub(p.Drawn) <= m.config.MaxHeadAge
}

// NeedsProof reports whether another proof could be of use.
func (m *Monitor) NeedsProof() bool { return !m.wasLive || !m.prompt }
