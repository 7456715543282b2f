package serve

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

func peerAt(host int) *machine.Peer {
	return &machine.Peer{Remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(host)}), 1)}
}

// countingChain counts the payloads that are read.
type countingChain struct {
	*bench
	reads int
}

func (l *countingChain) ReadPayloads(wants []wire.Want, most int, done func([]*chain.Body, []*chain.Diff)) {
	l.reads++
	l.bench.ReadPayloads(wants, most, done)
}

func TestAnswersThatAreReadAndNotTakenAreRateLimitedAndOthersAreNot(t *testing.T) {
	const duration = 40 * time.Second
	for name, spoil := range map[string]func(b *bench, p *machine.Peer, id uint64){
		"cancelled": func(b *bench, p *machine.Peer, id uint64) { b.Received(p, &wire.Cancel{ID: id}) },
		"left":      func(b *bench, p *machine.Peer, _ uint64) { b.Left(p) },
	} {
		for _, hosts := range []int{1, 50} {
			b := newBench(Config{})
			chain := &countingChain{bench: b}
			b.Server = New(b, chain, b, Config{})
			honest, asked := peerAt(200), 0
			for end := b.now.Add(duration); b.now.Before(end); asked++ {
				for host := range hosts {
					p := peerAt(host)
					spoil(b, p, b.ask(p, 1, true))
					b.run(time.Millisecond)
					b.Left(p)
				}
				b.ask(honest, 1, true)
				b.run(50 * time.Millisecond)
			}
			rate := min(hosts*hostWasteBytesPerSec, totalWasteBytesPerSec)
			most := rate*int((duration+wasteGrace).Seconds())/blockBytes + 2*hosts
			if wasted := chain.reads - asked; wasted > most || b.answers(honest) != asked {
				t.Errorf("%s by %d hosts: %d reads were wasted, of at most %d; the honest peer got %d of %d", name, hosts, wasted, most, b.answers(honest), asked)
			}
		}
	}
}

// stuckState never finishes reading a chunk.
type stuckState struct{ *bench }

func (stuckState) ReadChunk(uint64, proof.Prefix, int, func(chain.Ref, *proof.Chunk)) {}

func TestHistoryNeverTakesTheLastReaderFromTheTip(t *testing.T) {
	b := newBench(Config{})
	b.Server = New(b, stuckState{b}, b, Config{})
	for host := range 2 * maxReading {
		b.Received(peerAt(host), &wire.GetSnapshot{ID: 1})
	}
	atTip, disguised := peerAt(100), peerAt(101)
	b.Received(disguised, &wire.GetPayloads{ID: 1, Wants: []wire.Want{{Block: chain.Ref{Height: topHeight}, Body: true}, {Block: chain.Ref{Height: 1}, Body: true}}})
	b.ask(atTip, topHeight, false)
	b.run(time.Second)
	if b.answers(atTip) != 1 || b.answers(disguised) != 0 {
		t.Errorf("%d answers about the tip, and %d about history behind it", b.answers(atTip), b.answers(disguised))
	}
}

// slowReaders is an Env whose peers never take their answers.
type slowReaders struct{ *bench }

func (s slowReaders) Queued(p *machine.Peer, _ wire.Stream) int { return s.answers(p) * blockBytes }

func TestAHerdWaitsForItsAnswersButPeersThatNeverReadCannotStopThem(t *testing.T) {
	const atOnce = herdBytes/blockBytes + maxReading
	b := newBench(Config{})
	b.Server = New(slowReaders{b}, b, b, Config{})
	var herd []*machine.Peer
	for host := range 3 * atOnce / 2 {
		herd = append(herd, peerAt(host))
		b.ask(herd[host], 1, true)
	}
	b.run(time.Second)
	if b.answers(herd...) > atOnce {
		t.Errorf("%d answers wait at once", b.answers(herd...))
	}
	b.run(herdTimeout)
	if b.answers(herd...) != len(herd) {
		t.Errorf("%d of %d were answered in the end", b.answers(herd...), len(herd))
	}
}

// slowState takes half a second over each small chunk.
type slowState struct {
	*bench
	busy time.Duration
}

func (s *slowState) ReadChunk(_ uint64, _ proof.Prefix, _ int, done func(chain.Ref, *proof.Chunk)) {
	s.busy += time.Second / 2
	s.After(time.Second/2, func() { done(chain.Ref{}, &proof.Chunk{}) })
}

func TestChunksOfStateGetHalfOfTheCoresAndCancelledOnesFarLess(t *testing.T) {
	const duration = 100 * time.Second
	for cancel, mostCores := range map[bool]float64{false: 2.05, true: 0.2} {
		b := newBench(Config{})
		state := &slowState{bench: b}
		b.Server = New(b, state, b, Config{Cores: 4})
		peers := []*machine.Peer{peerAt(1), peerAt(2), peerAt(3), peerAt(4)}
		for id := range uint64(duration / (100 * time.Millisecond)) {
			for _, p := range peers {
				b.Received(p, &wire.GetSnapshot{ID: id})
				if cancel {
					b.Received(p, &wire.Cancel{ID: id})
				}
			}
			b.run(100 * time.Millisecond)
		}
		if cores := state.busy.Seconds() / duration.Seconds(); cores > mostCores || cores < mostCores/4 {
			t.Errorf("with cancelling %v, chunks took %.2f cores", cancel, cores)
		}
	}
}
