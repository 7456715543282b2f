package stages_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// tinyPayload is that of a block that overwrites one key.
func tinyPayload(height uint64) (*chain.Body, *chain.Diff, chain.Hash) {
	write := chain.Write{Key: []byte("k"), Value: binary.BigEndian.AppendUint64(nil, height)}
	diff := chain.NewDiff([]chain.Write{write})
	return chain.NewBody(nil, diff), diff, proof.LeafOf(write.Key, write.Value).Hash
}

// BenchmarkCatchUp measures what one block costs to link, save and replay, on
// one goroutine and a real disk, apart from its signature and its contents.
func BenchmarkCatchUp(b *testing.B) {
	genesis := network.Genesis.Block().Header
	encoded, tip := make([][]byte, b.N+1), genesis
	for height := uint64(1); height <= uint64(b.N); height++ {
		body, diff, root := tinyPayload(height)
		fields := chain.Fields{Height: height, Parent: tip.Hash(), Weight: height, StateRoot: root,
			BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())), DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes()))}
		encoded[height] = append(fields.Raw(), make([]byte, ed25519.SignatureSize)...)
		tip, _ = chain.DecodeHeader(encoded[height])
	}
	store, err := blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: b.TempDir()})
	if err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	tree, err := storage.OpenState(statedb.Options{FS: vfs.Default, Dir: b.TempDir(), Genesis: genesis.Ref(), Workers: 1})
	if err != nil {
		b.Fatal(err)
	}
	defer tree.Close()
	e := &env{now: epoch, rng: rand.New(rand.NewPCG(1, 1))}
	s, err := stages.New(e, store, tree, slog.New(slog.DiscardHandler), stages.Config{Genesis: network.Genesis})
	if err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	b.ResetTimer()
	s.OfferCertificate(chain.SignCertificate(chain.Network{}, tip.Ref(), network.FinalityKey))
	for s.Head().Height < tip.Height {
		e.pass(answerOnce(s, encoded))
	}
}

// answerOnce gives the stages one full answer, and says how long to wait.
func answerOnce(s *stages.Stages, encoded [][]byte) time.Duration {
	if gaps := s.MissingHeaders(); len(gaps) > 0 {
		var headers []*chain.Header
		for height := gaps[0].Last; height >= gaps[0].First && len(headers) < wire.MaxHeaders; height-- {
			h, _ := chain.DecodeHeader(encoded[height])
			headers = append(headers, h)
		}
		slices.Reverse(headers)
		s.OfferHeaders(headers...)
		return 0
	}
	var wanted []*chain.Header
	for need := range s.MissingPayloads() {
		wanted = append(wanted, need.Header)
		if len(wanted) == wire.MaxWants {
			break
		}
	}
	for _, h := range wanted {
		body, diff, _ := tinyPayload(h.Height)
		_, _ = s.OfferPayload(h, body, diff)
	}
	if len(wanted) == 0 {
		return time.Second
	}
	return 0
}

// BenchmarkScrub measures a second of the scrub over full blocks, on a real disk
// whose files are in the page cache.
func BenchmarkScrub(b *testing.B) {
	w := newWorld()
	w.transactionBytes = chain.MaxPayloadBytes - 1000
	tip := w.grow(w.genesis, 64)
	store, err := blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: b.TempDir()})
	if err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	tree, err := storage.OpenState(statedb.Options{FS: vfs.Default, Dir: b.TempDir(), Genesis: w.genesis.ref(), Workers: 1})
	if err != nil {
		b.Fatal(err)
	}
	defer tree.Close()
	e := &env{now: epoch, rng: seeded(1)}
	s, err := stages.New(e, store, tree, slog.New(slog.DiscardHandler), stages.Config{Genesis: network.Genesis, ScrubBytesPerSecond: stages.ScrubBytesPerSecond})
	if err != nil {
		b.Fatal(err)
	}
	for _, block := range tip.after(0) {
		_, _ = s.OfferBlock(block.Block)
		e.pass(0)
	}
	s.OfferCertificate(tip.certificate())
	e.pass(time.Second)
	before := s.Status().Counters.BytesScrubbed
	for b.Loop() {
		e.pass(time.Second)
	}
	b.ReportMetric(float64(s.Status().Counters.BytesScrubbed-before)/float64(b.N), "scrubbed-B/op")
}
