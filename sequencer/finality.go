package sequencer

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// finalityPeriod is how often a member reads its node's certificate, or hands it another member's.
const finalityPeriod = time.Second

// shareFinality brings certificates to a node that is cut off, as the group brings it blocks. Without them its
// member could forget no block, and would fill its disk. Each has been published already, so it binds as a peer's would.
func (m *member) shareFinality() {
	var due uint64 // the height that another member's node had a period ago
	for pause(m.ctx, finalityPeriod) == nil {
		own, err := promptly(m.ctx, m.cfg.Node.Certificate)
		if err != nil {
			continue
		}
		m.certificate.Store(own)
		highest := m.highestCertificate(own)
		if highest == own {
			continue
		}
		// A node may hear peers that are cut off with it.
		late := due > 0 && (own == nil || own.Block.Height < due)
		if due = highest.Block.Height; late || m.contact.lostAt.Load() != nil {
			ctx, cancel := context.WithTimeout(m.ctx, callTimeout)
			_ = m.cfg.Node.ForceCertificate(ctx, highest) // it is tried again
			cancel()
		}
	}
}

// highestCertificate is the highest of one, which may be nil, and the valid ones of the other members' nodes.
func (m *member) highestCertificate(highest *chain.Certificate) *chain.Certificate {
	others, _ := m.log.Others()
	for _, s := range others {
		c, err := chain.DecodeCertificate(s.Certificate)
		if err == nil && (highest == nil || c.Block.Height > highest.Block.Height) && m.genesis().VerifyCertificate(c) == nil {
			highest = c
		}
	}
	return highest
}
