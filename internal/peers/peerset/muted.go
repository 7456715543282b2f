package peerset

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// mutedStay is long enough for a muted peer to send its certificate, over any link.
const mutedStay = 10 * time.Second

// mute is for a peer that lists other sequencer keys, once one of the two cannot verify the other's blocks.
// One has missed a rotation, or the peer lies.
func (j *judge) mute(p *machine.Peer) {
	j.suspects.Add(j.env.Now(), p.ID, p.EarlierKeys, p.Outbound)
	if c := connOf(p); c != nil && !c.Muted {
		c.Muted, c.mutedAt = true, j.env.Now()
		j.counters.OtherKeys++
	}
}

// hearMuted passes on only a certificate. The policies then cannot make the peer pay for
// large answers that nobody has asked for, so those end the connection once the awaited ones have had their time.
func (s *Set) hearMuted(c *conn, m wire.Message) {
	switch m := m.(type) {
	case *wire.Finality:
		s.table.deliver(c, m)
	case *wire.Status:
		if m.Certificate != nil {
			s.table.deliver(c, &wire.Finality{Certificate: m.Certificate})
		}
	default:
		if m.Kind().Stream() == wire.Bulk && s.ticked.Sub(c.mutedAt) > mutedStay {
			s.table.drop(c, wire.ByeFlooding)
		}
	}
}

// reviewMuted frees the outbound slots of muted peers, protected ones too, if there is
// anyone else to dial. An inbound one goes when a newcomer needs its slot.
func (s *Set) reviewMuted(now time.Time) {
	for _, c := range s.table.that(func(c *conn) bool { return c.Muted }) {
		if !c.mutedTold && s.cfg.OnMute != nil { // not from mute, which a policy may be in the midst of calling
			c.mutedTold = true
			s.cfg.OnMute(c.Peer)
		}
		overstayed := now.Sub(c.mutedAt) >= mutedStay
		// Defence: a muted peer keeps no slot that another could have.
		if overstayed && c.Outbound && !s.pins.has(c.ID) && s.table.canReplace() {
			s.table.drop(c, wire.ByeOtherKeys)
		}
	}
}

// countDiffering fills in how many peers list keys that may be later than this node's.
func (s *Set) countDiffering(status *Status) {
	for _, c := range s.table.that(func(c *conn) bool {
		return c.OtherKeys && !c.EarlierKeys && c.rules.keys != s.cfg.Keys && !s.cfg.Record.ID().Beats(c.rules.named)
	}) {
		status.Differing++
		if c.Outbound {
			status.DifferingDialled++
		}
	}
}
