package core_test

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// The first sequencer key was rotated out at block 20, and block 90 is final. A segment whose parent has
// the height 2^64-1 is checked with the key of height 0, and its parent is not below finality. So that key
// can have every node relay whatever it likes, for ever.
func TestTheFirstSequencerKeyCannotFloodTheRelayForEver(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 20<<10, `
nodes:
  - {name: source, role: sequencer, subnets: own}
  - {name: honest, count: 15, subnets: own}
  - {name: liar, subnets: own, links: [{down: 1Gbit}]}
`)
	a.finalityLag = 10
	oldKey, newKey := a.keys.SequencerKey, refchain.NewNetwork(2).SequencerKey
	a.keys.Genesis.Sequencers = append(a.keys.Genesis.Sequencers, chain.Sequencer{FromHeight: 20, PublicKey: chain.Bytes(newKey.Public().(ed25519.PublicKey))})
	a.history(19)
	a.keys.SequencerKey = newKey
	a.history(81)
	source, honest, liar := a.one("source"), a.group("honest"), a.one("liar")
	join := func(cfg *core.Config) { cfg.Peers.Bootstraps = []wire.Address{honest[0].host.Address()} }
	for _, n := range append(slices.Clone(honest), source) {
		n.start(100, join)
	}
	a.produce(10*time.Second, source)

	var peers []*machine.Peer
	liar.hear = func(from *machine.Peer, m wire.Message) bool {
		if m.Kind() >= wire.KindAnnounce && !slices.Contains(peers, from) {
			peers = append(peers, from)
		}
		return m.Kind() < wire.KindAnnounce
	}
	liar.start(100, join)
	junk := make([]byte, 300<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(junk)
	fields := segment.Fields{ID: segment.ID{Attempt: 1 << 40}, Parent: chain.Ref{Height: math.MaxUint64}}
	var flood func()
	flood = func() {
		liar.After(200*time.Millisecond, flood)
		fields.Attempt, fields.TimeMs = fields.Attempt+1, uint64(a.now().UnixMilli())
		s, err := segment.Sign(a.keys.Genesis.Network(), oldKey, fields, segment.Content{Transactions: junk})
		if err != nil {
			t.Fatal(err)
		}
		for _, to := range peers {
			for stripe := range segment.Needed {
				liar.Env.Push(to, &wire.Chunk{Chunk: s.Chunk(stripe)}, fields.Attempt)
			}
		}
	}
	liar.host.Call(flood)

	sent := func() (bytes int64) {
		for _, n := range honest {
			bytes += int64(n.host.Traffic.SentByKind[wire.KindChunk])
		}
		return bytes
	}
	before := sent()
	a.produce(20*time.Second, source)
	if got := sent() - before; got > 20e6 {
		t.Errorf("in 20 s, for 0.2 MB of blocks, 15 honest nodes passed on %d MB of chunks, nearly all signed with a retired key", got/1e6)
	}
}
