package check

import (
	"maps"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// mayStayUnsaved is promise 2's bound on work that is downloaded but not saved.
const mayStayUnsaved = 2 * time.Second

// maxOvershoots bounds the probes for one tip that may bring saved headers in one life. The first
// that does has found the common ancestor, and the rest allow for peers that were asked at once.
const maxOvershoots = 8

// stages is a set of the parts of a block.
type stages uint8

const (
	headers stages = 1 << iota
	bodies
	diffs
	allStages = headers | bodies | diffs
)

// disk is what the node has shown to be durable. It outlives a restart.
type disk struct {
	since      time.Duration // when the disk was last replaced
	damaged    bool
	harmed     bool // in the life that is running
	marks      []mark
	base       uint64
	final      *block
	finalAt    time.Duration
	answered   *block // the best head at which it was live
	answeredAt time.Duration
	reorged    bool

	asked   map[uint64][]wire.Want // open requests for payloads, by id
	arrived map[part]time.Duration // answers to them that no mark covers yet
	sweptAt time.Duration
	commits commits

	probes     map[uint64]probe   // open ones, by id
	overshoots map[chain.Hash]int // by the tip that was probed for
}

// commits is what has been seen of the node's writes to its block store in this life.
type commits struct {
	running      bool
	began, ended time.Duration
	// queuedSince is when the commit before the running one began, if there was no gap
	// between them, or else when this one did. What has arrived since has waited only for the disk.
	queuedSince time.Duration
	lastArrival time.Duration
}

// Committing notes that a commit to the block store begins or ends. It need not be called.
func (n *Node) Committing(at time.Duration, running bool) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	c := &n.commits
	n.dataAt += n.heldByDisk(at)
	switch c.running = running; {
	case !running:
		c.ended = at
	case at == c.ended:
		c.queuedSince, c.began = c.began, at
	default:
		c.queuedSince, c.began = at, at
	}
}

// probe is a request for headers that searches for a common ancestor.
type probe struct {
	at  time.Duration
	tip chain.Ref
}

// mark says that some stages of a block and of its ancestors were saved.
type mark struct {
	at     time.Duration
	tip    *block
	stages stages
}

type part struct {
	block *block
	stage stages
}

func (m mark) covers(b *block, s stages) bool { return m.stages&s == s && m.tip.extends(b) }

func (n *Node) saved(b *block, s stages, before time.Duration) bool {
	return slices.ContainsFunc(n.marks, func(m mark) bool { return m.at < before && m.covers(b, s) })
}

// markSaved keeps marks that a newer one covers for a while, because requests
// may be reported late, and are judged by what was saved when they were sent.
func (n *Node) markSaved(at time.Duration, b *block, s stages) {
	if b == nil || n.saved(b, s, never) {
		return
	}
	n.marks = append(n.marks, mark{at, b, s})
	for i := len(n.marks) - 2; i >= 0; i-- {
		old := n.marks[i]
		if slices.ContainsFunc(n.marks[i+1:], func(m mark) bool { return m.at < at-n.c.cfg.Slack && m.covers(old.tip, old.stages) }) ||
			(n.c.chain.excluded(old.tip) && old.tip.Height < n.c.chain.final.Height) {
			n.marks = slices.Delete(n.marks, i, i+1)
		}
	}
}

// checkSaved reads the saved heights. They do not say on which branch they
// are, so they are credited only up to where no branch differs.
func (n *Node) checkSaved(at time.Duration, s Status, head *block) {
	n.base = max(n.base, s.Base.Height)
	n.markSaved(at, head, allStages)
	for i, height := range [...]uint64{s.Headers, s.Bodies, s.Diffs} {
		stage := stages(1 << i)
		for _, m := range n.marks {
			if !n.damaged && m.stages&stage != 0 && m.tip.Height > max(height, n.base) && m.at < at-s.Took && !n.c.chain.mayLeave(m.tip, height) {
				n.broke(2, at, "its saved %s end at %d, though it had saved %s", stage, height, m.tip.Ref)
			}
		}
		if height > head.Height {
			n.markSaved(at, n.c.chain.only(height), stage)
		}
	}
	if len(n.arrived) > 0 && at-n.sweptAt > mayStayUnsaved {
		n.sweptAt = at
		maps.DeleteFunc(n.arrived, func(p part, _ time.Duration) bool { return n.saved(p.block, p.stage, at) })
	}
}

func (s stages) String() string {
	return map[stages]string{headers: "headers", bodies: "bodies", diffs: "diffs"}[s]
}

// mayLeave reports whether a node that had saved b could rightly count its
// saved blocks, on a chain that it now prefers, up to the given height only.
func (t *blockTree) mayLeave(b *block, height uint64) bool {
	return b.invalid || t.excluded(b) || slices.ContainsFunc(t.lines, func(l *line) bool {
		return l.best().conflicts(b) && l.best().beats(b) && commonAncestor(l.best(), b).Height <= height
	})
}

// Concerns reports whether Sent or Received has any use for messages of a kind.
func Concerns(kind wire.Kind) bool {
	switch kind {
	case wire.KindGetHeaders, wire.KindGetPayloads, wire.KindPull, wire.KindCancel, wire.KindRefusal, wire.KindHeaders, wire.KindPayloads, wire.KindSnapshot:
		return true
	}
	return false
}

// Sent judges a message that the node sent to a peer.
func (n *Node) Sent(at time.Duration, m wire.Message) {
	if !Concerns(m.Kind()) {
		return
	}
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	switch m := m.(type) {
	case *wire.Cancel:
		delete(n.asked, m.ID)
		delete(n.probes, m.ID)
	case *wire.Pull:
		n.c.checked["pulls"]++
		n.pulled(at, n.c.chain.byAttempt[m.Segment.Attempt], int(m.Count))
	case *wire.GetHeaders:
		n.c.checked["requests"]++
		if m.Probe {
			n.probed(at, m)
			break
		}
		tip := n.c.chain.byHash[m.Tip.Hash]
		for height := m.First; tip != nil && height < m.First+uint64(m.Count) && height <= tip.Height; height++ {
			n.requested(at, tip.at(height), headers, chain.HeaderBytes)
		}
	case *wire.GetPayloads:
		n.c.checked["requests"]++
		if n.asked == nil {
			n.asked, n.arrived = make(map[uint64][]wire.Want), make(map[part]time.Duration)
		}
		n.asked[m.ID] = m.Wants
		for _, w := range m.Wants {
			b := n.c.chain.byHash[w.Block.Hash]
			if b != nil && w.Body {
				n.requested(at, b, bodies, int(b.bodyLen))
			}
			if b != nil && w.Diff {
				n.requested(at, b, diffs, int(b.diffLen))
			}
		}
	}
}

func (n *Node) probed(at time.Duration, m *wire.GetHeaders) {
	if n.probes == nil {
		n.probes, n.overshoots = make(map[uint64]probe), make(map[chain.Hash]int)
	}
	n.probes[m.ID] = probe{at, m.Tip}
}

// DeliveredHeaders is Received for an answer that begins with the given header.
func (n *Node) DeliveredHeaders(at time.Duration, id uint64, first chain.Hash) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	p, probed := n.probes[id]
	delete(n.probes, id)
	b := n.c.chain.byHash[first]
	if !probed || b == nil || n.mayLack(p.at, b) || !n.saved(b, headers, p.at) {
		return
	}
	n.overshoots[p.tip.Hash]++
	if n.overshoots[p.tip.Hash] > maxOvershoots {
		n.broke(2, at, "its probes for %s have brought saved headers again %d times", p.tip, n.overshoots[p.tip.Hash])
	}
}

func (n *Node) requested(at time.Duration, b *block, stage stages, bytes int) {
	if n.mayLack(at, b) {
		return
	}
	if n.saved(b, stage, at) {
		n.c.again += int64(bytes)
		n.broke(2, at, "it requested saved %s again, from %s", stage, b.Ref)
	} else if arrived, ok := n.arrived[part{b, stage}]; ok && at-arrived > mayStayUnsaved+n.c.cfg.Slack {
		n.c.again += int64(bytes)
		n.broke(2, at, "it requested %s again that had arrived %.1f s before, from %s", stage, (at - arrived).Seconds(), b.Ref)
	}
}

// pulled judges a request for chunks. Each mixes the body and the diff, so a node
// that lacks either has a use for it.
func (n *Node) pulled(at time.Duration, b *block, chunks int) {
	if b != nil && !n.mayLack(at, b) && n.saved(b, bodies, at) && n.saved(b, diffs, at) {
		n.c.again += int64(chunks * min(int(b.bodyLen)+int(b.diffLen), segment.CutBytes) / segment.Needed)
		n.broke(2, at, "it pulled %d chunks of %s, which it had saved", chunks, b.Ref)
	}
}

// mayLack reports whether the node has an excuse for no longer holding b.
func (n *Node) mayLack(at time.Duration, b *block) bool {
	return at < n.since || n.harmed || (n.damaged && b.signedAt < n.since) || n.mayHaveDiscarded(b)
}

func (n *Node) mayHaveDiscarded(b *block) bool {
	pruned := n.final != nil && b.Height <= n.final.Height && slices.ContainsFunc(n.marks, func(m mark) bool {
		return m.tip.Height >= b.Height && m.tip.Height-b.Height >= n.cfg.History
	})
	return pruned || b.Height <= n.base || b.invalid || n.c.chain.excluded(b)
}

// Received notes a message from an honest peer.
func (n *Node) Received(at time.Duration, m wire.Message) {
	switch m := m.(type) {
	case *wire.Payloads:
		n.Delivered(at, m.ID, len(m.Bodies), len(m.Diffs))
	case *wire.Headers:
		if len(m.Headers) > 0 {
			n.DeliveredHeaders(at, m.ID, m.Headers[0].Hash())
		}
	case *wire.Refusal:
		n.Delivered(at, m.ID, 0, 0)
	case *wire.Snapshot:
		n.c.mu.Lock()
		defer n.c.mu.Unlock()
		n.progressed(at)
	}
}

// Delivered is Received for an answer with so many bodies and diffs, for a
// caller that does not have the message itself.
func (n *Node) Delivered(at time.Duration, id uint64, nBodies, nDiffs int) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	for _, w := range n.asked[id] {
		b := n.c.chain.byHash[w.Block.Hash]
		if w.Body && nBodies > 0 {
			nBodies--
			n.arrive(at, part{b, bodies})
		}
		if w.Diff && nDiffs > 0 {
			nDiffs--
			n.arrive(at, part{b, diffs})
		}
	}
	delete(n.asked, id)
	delete(n.probes, id)
}

func (n *Node) arrive(at time.Duration, p part) {
	n.hasData(at)
	if _, again := n.arrived[p]; !again && p.block != nil && n.running {
		n.arrived[p], n.commits.lastArrival = at, at
		n.progressed(at)
	}
}

// forgetUnsaved excuses what arrived too shortly before a stop to be saved. A commit may take
// any time, so for what has waited only for the disk, the time since downloads paused does not count.
func (n *Node) forgetUnsaved(stop time.Duration) {
	clear(n.asked)
	clear(n.probes)
	clear(n.overshoots)
	for p, at := range n.arrived {
		until := stop
		if c := n.commits; c.running && at >= c.queuedSince {
			until = c.lastArrival
		}
		if until-at <= mayStayUnsaved+n.c.cfg.Slack {
			delete(n.arrived, p)
		}
	}
}
