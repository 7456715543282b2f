package freshness

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// shown is a challenge that a signer may have read, and what it was made of.
type shown struct {
	challenge chain.Challenge
	root      chain.Hash
	final     chain.Ref
}

// Challenge is what the node's signer is to put in its next header. It is zero while no request waits.
func (p *Prover) Challenge() chain.Challenge {
	if len(p.trees) == 0 {
		return chain.Challenge{}
	}
	return p.show(&p.shown, p.trees[len(p.trees)-1])
}

// AgedChallenge is Challenge for the latest tree that has gone unanswered for some time. It names the present finality.
func (p *Prover) AgedChallenge(age time.Duration) chain.Challenge {
	for _, t := range slices.Backward(p.trees) {
		if p.env.Now().Sub(t.madeAt) >= age {
			return p.show(&p.shownAged, t)
		}
	}
	return chain.Challenge{}
}

func (p *Prover) show(list *[]shown, t *tree) chain.Challenge {
	final := p.cfg.Certified()
	s := shown{ChallengeOf(t.root, final), t.root, final}
	// Defence: reading the status often pushes out no challenge.
	if len(*list) == 0 || (*list)[len(*list)-1] != s {
		*list = appendBounded(*list, s, maxShown)
	}
	return s.challenge
}

// redeem answers the requests that a signed header covers, if its challenge is one of this node's.
func (p *Prover) redeem(h *chain.Header) {
	p.redeemFrom(p.shown, h)
	p.redeemFrom(p.shownAged, h)
}

func (p *Prover) redeemFrom(list []shown, h *chain.Header) {
	i := slices.IndexFunc(list, func(s shown) bool { return s.challenge == h.Challenge })
	if i < 0 {
		return
	}
	s := list[i]
	if t := p.treeOf(s.root); t != nil {
		p.upstream.answeredBy(nil)
		p.answer(t, &wire.NoncePath{Header: h, Final: s.final})
	}
}

func (p *Prover) treeOf(root chain.Hash) *tree {
	for _, t := range slices.Backward(p.trees) {
		if t.root == root {
			return t
		}
	}
	return nil
}

func (p *Prover) onPath(peer *machine.Peer, m *wire.NoncePath) {
	t := p.treeOf(m.Digest)
	switch {
	// Defence: a path that is no news costs no signature check.
	case t == nil || len(m.Path) >= t.shortest:
	// Defence: a retired key proves nothing.
	case p.cfg.Genesis.KeyRetired(m.Header.Height, p.cfg.Final().Height):
	// Defence: a path must lead to its header's challenge.
	case ChallengeOf(RootOf(m.Digest, m.Path), m.Final) != m.Header.Challenge:
		p.judge.Lied(peer, "sent a path that does not lead to its header's challenge")
	// Defence: the header of a path has its signature checked.
	case p.cfg.Genesis.VerifyHeader(m.Header) != nil:
		p.judge.BadSignature(peer, "sent a path to a header with a bad signature")
	default:
		if len(m.Path) <= shortPath {
			p.upstream.answeredBy(linkOf(peer))
		}
		p.answer(t, m)
	}
}

// answer extends a checked path for a tree's root down to each of its leaves.
func (p *Prover) answer(t *tree, above *wire.NoncePath) {
	t.shortest = len(above.Path)
	// Defence: a long path settles nothing, so a shorter one is still sought and passed on.
	if t.shortest <= shortPath {
		p.settle(t)
	}
	levels := levelsOf(t.leaves)
	rate := min(answerBytesPerSecond, p.env.Link().Upkeep()/float64(len(t.leaves)))
	for i, r := range t.leaves {
		if r.shortest <= max(len(above.Path), shortPath) {
			continue
		}
		r.shortest = len(above.Path)
		if r.from == nil {
			p.counters.Proofs++
			p.cfg.Proved(above.Header, above.Final, r.at)
		} else if l := linkOf(r.from); l != nil {
			path := append(levels.path(i), above.Path...)
			p.sendPath(l, &wire.NoncePath{Digest: r.digest, Header: above.Header, Final: above.Final, Path: path}, rate)
		}
	}
}

// settle forgets a tree, the requests in it, and all earlier trees.
func (p *Prover) settle(t *tree) {
	p.trees = slices.Delete(p.trees, 0, slices.Index(p.trees, t)+1)
	for _, r := range t.leaves {
		l := p.self
		if r.from != nil {
			l = linkOf(r.from)
		}
		if l != nil && l.waiting == r {
			l.waiting = nil
		}
	}
	hops := p.hops()
	for _, l := range p.links {
		l.owed = min(l.owed, hops)
	}
	p.wakeBy(p.env.Now())
}

// sendPath drops what it cannot send now. The node that drew the nonce will ask again.
func (p *Prover) sendPath(l *link, m *wire.NoncePath, bytesPerSecond float64) {
	size := float64(wire.Size(m))
	limit := tokenbucket.Limit{Rate: bytesPerSecond, Burst: answerBurstBytes}
	// A path leaves as much as it takes, so that long ones do not use up the room for a short one.
	// Defence: a peer that keeps asking is sent paths at a bounded rate.
	spent := l.answers.Available(tokenbucket.At(p.env.Now()), limit) < 2*size
	// Defence: a path is not extended beyond what its receiver accepts.
	if spent || len(m.Path) > wire.MaxNoncePath {
		p.counters.PathsDropped++
		return
	}
	l.answers.Spend(size)
	p.env.Send(l.peer, m)
	p.counters.PathsSent++
}
