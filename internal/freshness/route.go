package freshness

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// upstream is the node's guess at the way to the signer: back along the way that headers come.
type upstream struct {
	newest   *chain.Header
	newestAt time.Time
	interval time.Duration // between blocks, as last signed
	headers  uint64        // how many have been new

	local    bool    // the newest came from the node's own signer
	fastest  []*link // the first to announce it
	answerer *link   // whose path last settled a tree; nil if none has, or the node's own signer did
}

// see notes a header, and reports whether it is the newest.
func (u *upstream) see(now time.Time, h *chain.Header, final chain.Ref) bool {
	// After finality has chosen a lighter branch, new headers do not beat the old.
	if u.newest == nil || h.Beats(u.newest) || (u.newest.Height <= final.Height && h.Height > final.Height) {
		u.interval = intervalBetween(u.newest, h)
		u.newest, u.newestAt, u.local, u.fastest = h, now, false, u.fastest[:0]
		u.headers++
	}
	return h.Hash() == u.newest.Hash()
}

func intervalBetween(earlier, h *chain.Header) time.Duration {
	if earlier == nil || h.Height <= earlier.Height || h.TimeMs < earlier.TimeMs {
		return usualInterval
	}
	ms := (h.TimeMs - earlier.TimeMs) / (h.Height - earlier.Height)
	return time.Duration(min(ms, uint64(maxInterval.Milliseconds()))) * time.Millisecond
}

// answerTime allows for a signer that reads its challenge a whole interval before it signs.
func (u *upstream) answerTime() time.Duration { return roundTrip + 2*u.interval }

// flowing reports that new headers keep coming.
func (u *upstream) flowing(now time.Time) bool {
	return now.Sub(u.newestAt) < max(u.answerTime(), starvedAfter)
}

// leadsToSigner reports that a recent header came first over a link. Its peer had that header sooner, so a path of such
// links needs no limit on its length. Should a restart close a cycle of them, it lasts only while that header is the newest and recent.
func (u *upstream) leadsToSigner(now time.Time, l *link) bool {
	return !u.local && len(u.fastest) > 0 && u.fastest[0] == l && u.flowing(now)
}

func (u *upstream) answeredBy(l *link) {
	if u.answerer != nil {
		u.answerer.peer.Proves = false
	}
	if u.answerer = l; l != nil {
		l.peer.Proves = true
	}
}

func (u *upstream) forget(l *link) {
	u.fastest = slices.DeleteFunc(u.fastest, func(other *link) bool { return other == l })
	if u.answerer == l {
		u.answerer = nil
	}
}

// Announced takes a header that a peer has sent, whose signature has been checked.
func (p *Prover) Announced(peer *machine.Peer, h *chain.Header) {
	u, l := &p.upstream, linkOf(peer)
	if u.see(p.env.Now(), h, p.cfg.Final()) && l != nil && len(u.fastest) < fastestPeers && !slices.Contains(u.fastest, l) {
		u.fastest = append(u.fastest, l)
		p.wake()
	}
	p.redeem(h)
}

// Submitted takes a header from the node's own signer, whose signature has been checked.
func (p *Prover) Submitted(h *chain.Header) {
	if u := &p.upstream; u.see(p.env.Now(), h, p.cfg.Final()) && len(u.fastest) == 0 {
		u.local = true
	}
	p.redeem(h)
}

func (p *Prover) nextTreeAt() time.Time { return p.madeAt.Add(p.gap()) }

func (p *Prover) frugal() bool { return p.cfg.Frugal != nil && p.cfg.Frugal() }

func (p *Prover) gap() time.Duration {
	least := max(leastGap, p.env.Link().UpkeepTime(treeBytes))
	if p.frugal() {
		least = max(least, frugalGap)
	}
	// Defence: digests that keep changing do not push out a tree whose answer is slow.
	return min(least<<(len(p.trees)/treesPerDoubling), maxGap)
}

// route makes a tree if one is due, and sends the latest to those that should have it. Some request is waiting.
func (p *Prover) route(now time.Time) {
	if p.changed {
		if at := p.nextTreeAt(); now.Before(at) {
			p.wakeBy(at)
			return
		}
		p.makeTree()
	}
	u := &p.upstream
	if !u.local {
		for _, l := range u.fastest {
			p.ask(now, l)
		}
	}
	// Defence: a peer that has answered is asked again, although liars announce sooner.
	if u.answerer != nil {
		p.ask(now, u.answerer)
	}
	// Defence: every peer is asked in turn for what the fastest do not answer.
	p.askOthers(now)
}

func (p *Prover) makeTree() {
	t := &tree{hops: p.newHops, madeAt: p.env.Now(), headers: p.upstream.headers, shortest: noPath}
	for _, l := range p.links {
		if l.waiting != nil {
			t.leaves = append(t.leaves, l.waiting)
		}
	}
	t.root = levelsOf(t.leaves).root()
	// Defence: unanswered trees are bounded.
	p.trees = appendBounded(p.trees, t, maxTrees)
	p.changed, p.newHops, p.madeAt = false, 0, t.madeAt
}

// appendBounded appends to a list, and drops its first entry if it is full.
func appendBounded[T any](list []T, last T, limit int) []T {
	if len(list) == limit {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, last)
}

// ask sends the latest tree, if that holds any news for the link.
func (p *Prover) ask(now time.Time, l *link) {
	if l.owed == 0 {
		return
	}
	// Only the news counts towards the hops, so an echo does not live on the requests that it meets.
	hops := l.owed - 1
	if p.upstream.leadsToSigner(now, l) {
		hops = max(hops, 1)
	}
	p.env.Send(l.peer, &wire.Nonces{Digest: p.trees[len(p.trees)-1].root, Hops: hops})
	l.owed, l.askedAt = 0, now
	p.counters.DigestsSent++
}

// askOthers goes round all peers, the longest unasked first, while some request is overdue.
func (p *Prover) askOthers(now time.Time) {
	if !p.overdue(now) {
		return
	}
	rate := min(othersPerSecond, p.env.Link().Upkeep()/usualAnswerBytes)
	if p.frugal() {
		rate = min(rate, frugalOthersPerSecond)
	}
	limit := tokenbucket.Limit{Rate: rate, Burst: rate * othersBurstSeconds}
	for {
		var next *link
		for _, l := range p.links[1:] {
			if l.owed > 0 && (next == nil || l.askedAt.Before(next.askedAt)) {
				next = l
			}
		}
		if next == nil {
			return
		}
		if !p.others.Allow(now, limit) {
			p.wakeBy(now.Add(time.Second / othersPerSecond))
			return
		}
		p.ask(now, next)
	}
}

// patience is how long the node trusts its guess. It does not if it has none, or has yet to get its own first proof.
func (p *Prover) patience() time.Duration {
	u := &p.upstream
	if (!u.local && len(u.fastest) == 0) || (p.self.waiting != nil && p.counters.Proofs == 0) {
		return 0
	}
	return min(u.answerTime(), maxPatience)
}

// overdue reports that patience has run out, or else sets the timer for when it will.
func (p *Prover) overdue(now time.Time) bool {
	first, _ := p.awaited()
	if first == nil {
		return p.patience() == 0
	}
	at := first.madeAt.Add(p.patience())
	if now.Before(at) {
		p.wakeBy(at)
	}
	return !now.Before(at)
}
