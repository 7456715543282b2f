package stages_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// play is a node and a chain that a script of bytes acts on.
type play struct {
	*node
	script  []byte
	signed  []*block
	invalid map[*block]bool
	final   *block
	source  *node // of chunks, which only ever follows the final chain
}

func (p *play) next(n int) int {
	if len(p.script) == 0 {
		return 0
	}
	b := p.script[0]
	p.script = p.script[1:]
	return int(b) % n
}

// pick chooses a recent block.
func (p *play) pick() *block { return p.signed[max(0, len(p.signed)-1-p.next(24))] }

func (p *play) allowed(b *block) bool { return !p.invalid[b] && b.at(p.final.Header.Height) == p.final }

func (p *play) best() *block {
	best := p.final
	for _, b := range p.signed {
		if p.allowed(b) && b.Header.Beats(best.Header) {
			best = b
		}
	}
	return best
}

func (p *play) sign(parent *block, count int, bad bool) {
	for range count {
		later := signedAt(time.Duration(len(p.signed)) * time.Millisecond)
		b := p.world.grow(parent, 1, later, heavier(uint64(p.next(3))))
		if bad {
			b = p.world.grow(parent, 1, later, wrongRoot)
		}
		p.signed, p.invalid[b] = append(p.signed, b), bad || p.invalid[parent]
		parent, bad = b, false
	}
}

func (p *play) act() {
	switch b := p.pick(); p.next(16) {
	case 0, 1:
		p.sign(p.best(), 1+p.next(12), false)
	case 2:
		p.sign(b, 1+p.next(8), p.next(3) == 0)
	case 3:
		if p.allowed(b) {
			p.source.push(b.after(p.final.Header.Height)...)
			p.final = b
		}
		fallthrough
	case 4:
		p.OfferCertificate(p.final.at(p.final.Header.Height - min(p.final.Header.Height, uint64(p.next(2)*p.next(9)))).certificate())
	case 5, 6:
		p.OfferHeaders(b.Header)
		p.stream(b, uint64(len(p.script)%2), segmentsOf(b)[:len(p.script)%4])
	case 7, 8:
		if len(p.script)%2 == 0 {
			p.stream(b, 1, segmentsOf([]*block{b, b.parent}[len(p.script)/2%2])[:2])
			p.pass(0)
		}
		_, _ = p.OfferBlock(b.Block)
	case 9, 10, 11:
		for range p.next(16) {
			p.serveSome()
		}
	case 12:
		p.pass(time.Duration(p.next(4)) * time.Second)
	case 13:
		flush(p.node)
	case 14:
		p.headers = 0 // with forks everywhere, the best chain may well be shorter afterwards
		p.cutPower()
	case 15:
		p.serveChunk(p.source)
	}
	for range p.next(8) {
		p.step()
	}
}

// FuzzEvents gives a node forks, invalid blocks, certificates and power cuts in
// any order. It must give no wrong answer on the way, and end on the best chain.
func FuzzEvents(f *testing.F) { fuzzEvents(f, 60, statedb.Plan{}, 0) }

func FuzzEventsAmidSpilledWindows(f *testing.F) {
	fuzzEvents(f, 20, statedb.Plan{SpillBytes: 1 << 30, SpillBlocks: 6}, 0)
}

// Most forks and certificates are then below the headers that are in memory.
func FuzzEventsOnAFoldedChain(f *testing.F) { fuzzEvents(f, 36, statedb.Plan{}, 3) }

func fuzzEvents(f *testing.F, seeds uint64, plan statedb.Plan, unfinal uint64) {
	for seed := range byte(testmark.Seeds(seeds)) {
		script := make([]byte, 500)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(script)
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		w := newWorld()
		p := &play{script: slices.Clone(script[:min(len(script), 1000)]), invalid: map[*block]bool{}, final: w.grow(w.genesis, 3)}
		p.signed, p.source = []*block{p.final}, source(t, w, p.final)
		config := stages.Config{WindowHeaders: 12 << p.next(4), WindowBytes: 4 << 10 << p.next(4), History: uint64(p.next(4)), MemoryBytes: 8 << 10, UnfinalHeaders: unfinal}
		if p.next(4) == 0 {
			config.Checkpoint = p.final.ref()
		}
		p.node = start(t, w, config)
		for p.plan = plan; len(p.script) > 0; {
			p.act()
		}
		p.certify(p.final)
		best := p.best()
		for range 8 {
			p.announce(best)
			p.serveChunk(p.source)
		}
		p.wantHead(best)
		if p.fatal != nil || p.Finalized().Ref() != p.final.ref() || p.Status().Counters.Damaged > 0 {
			t.Fatalf("%v: %+v", p.fatal, p.Status())
		}
	})
}
