package liveness

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/view"
)

// maxProofs bounds the proofs that wait for the head. On a chain without reorgs there are at most two.
const maxProofs = 8

// Proof says that a signed header covers a nonce which this node drew in this run. A signer covers
// nonces only in a block that beats all that it has released, so a head that equals or beats the header
// is at least as good as any that this node can have had before it started.
type Proof struct {
	Header *chain.Header // its signature has been checked
	Final  chain.Ref     // the certified block that its challenge names; zero if it names none
	Drawn  time.Time     // when the nonce was drawn, by the Env's clock
}

// heldProof is a proof that has arrived.
type heldProof struct {
	Proof
	prompt bool // it came within MaxHeadAge of its nonce
}

// metBy reports whether a head and its finalized block satisfy the proof. The header
// itself may be invalid or never supplied. That it is ruled out satisfies nothing.
func (p heldProof) metBy(head *chain.Header, final chain.Ref) bool {
	return !p.Header.Beats(head) && (p.Final.Height == 0 || p.Final.Height < final.Height || p.Final == final)
}

// replaces reports whether a proof is met whenever another is, and shows as much.
// To a node that is fresh, a later nonce shows more.
func (m *Monitor) replaces(p, other heldProof) bool {
	return p.metBy(other.Header, other.Final) && (p.prompt || !other.prompt) && !(m.fresh && other.Drawn.After(p.Drawn))
}

// Proved takes a proof.
func (m *Monitor) Proved(proof Proof) {
	p := heldProof{proof, m.since(proof.Drawn) <= m.config.MaxHeadAge}
	if p.prompt { // see notePace
		m.pace, m.pacedFrom = view.Sighting{}, proof.Drawn
	}
	if slices.ContainsFunc(m.proofs, func(held heldProof) bool { return m.replaces(held, p) }) {
		return
	}
	m.proofs = append(slices.DeleteFunc(m.proofs, func(held heldProof) bool { return m.replaces(p, held) }), p)
	m.proofs = m.proofs[max(0, len(m.proofs)-maxProofs):]
}

// dropUselessProofs forgets those that are too old to excuse a date, and those whose key finality has retired since they came.
// Whoever has stolen such a key could otherwise answer a new node's first nonce with a block that every head beats.
func (m *Monitor) dropUselessProofs() {
	m.proofs = slices.DeleteFunc(m.proofs, func(p heldProof) bool {
		expired := m.fresh && m.since(p.Drawn) > m.config.MaxHeadAge
		return expired || m.latest.KeyRetired(p.Header.Height, m.finality.Top().Height)
	})
}

// NeedsProof is true until the node has been live on a prompt proof, and whenever it wants that renewed.
func (m *Monitor) NeedsProof() bool { return !m.fresh || m.renewing }

// LacksCertificate reports whether a proof names a final block above all that the node knows to be final.
func (m *Monitor) LacksCertificate() bool {
	return slices.ContainsFunc(m.proofs, func(p heldProof) bool { return p.Final.Height > m.finality.Top().Height })
}

// provedFrom is when the latest nonce was drawn whose proof the head meets, or zero.
func (m *Monitor) provedFrom() (drawn time.Time) {
	for _, p := range m.proofs {
		if p.Drawn.After(drawn) && p.metBy(m.head.Node().Header, m.head.Final().Ref()) {
			drawn = p.Drawn
		}
	}
	return drawn
}

// proved reports whether the head meets any proof, and whether it meets a prompt one.
func (m *Monitor) proved() (met, promptly bool) {
	for _, p := range m.proofs {
		if p.metBy(m.head.Node().Header, m.head.Final().Ref()) {
			met, promptly = true, promptly || p.prompt
		}
	}
	return met, promptly
}

// awaitsOnlyFinality reports whether the head would meet a proof, once the finality that the node knows of is saved.
func (m *Monitor) awaitsOnlyFinality() bool {
	run := m.finality.Runs()[0]
	return !m.fresh && slices.ContainsFunc(m.proofs, func(p heldProof) bool {
		return m.saver.FinalRun().Last < p.Final.Height && p.metBy(m.head.Node().Header, chain.Ref{Height: run.Last, Hash: run.Hash})
	})
}

// Heard notes that some peer has sent something, whatever it was. It only changes the reason for waiting.
func (m *Monitor) Heard() {
	if !m.heard {
		m.heard = true
		m.loop.After(0, func() {}) // to publish that
	}
}

// missingProof says what a node lacks whose head meets no proof.
func (m *Monitor) missingProof() string {
	const waiting = "waiting for a block signed since this node started"
	head := m.head.Node()
	if len(m.proofs) > 0 {
		p := m.proofs[len(m.proofs)-1]
		if p.Header.Beats(head.Header) {
			return fmt.Sprintf("reaching block %d or a better one, to prove that it has caught up", p.Header.Height)
		}
		return fmt.Sprintf("waiting for block %s to be final here, as it is for the signer", p.Final)
	}
	switch arrived := m.atStart != nil && !head.IsFirst() && head.Beats(m.atStart); {
	case arrived && head.Challenge == chain.Challenge{}:
		return waiting + ": the last block that arrived carries no challenge, so if the chain is running, the signer must be upgraded or no peer passes the nonce on"
	case arrived:
		return waiting + ": blocks have arrived, but none covers its nonce, for which it needs a path of upgraded, honest peers to the signer"
	case !m.heard:
		return waiting + ": it has heard from no peer"
	}
	return waiting + ": no new block has arrived"
}
