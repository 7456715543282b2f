package stages_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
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

// bare is the stages with their real limits and no checks, for tiny blocks that are not signed.
type bare struct {
	*stages.Stages
	*env
}

func newBare(t testing.TB, config stages.Config) bare {
	store, err := blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	state, err := storage.OpenState(statedb.Options{FS: vfs.Default, Dir: t.TempDir(), Genesis: network.Genesis.Block().Header.Ref(), MemoryBytes: 8 << 20, Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close(); state.Close() })
	e := &env{now: epoch, rng: seeded(1)}
	config.Genesis, config.AllowStaleStart = network.Genesis, true
	s, err := stages.New(e, store, state, slog.New(slog.DiscardHandler), config)
	if err != nil {
		t.Fatal(err)
	}
	return bare{s, e}
}

// tinyChild follows a block on one of many branches.
func tinyChild(parent *chain.Header, branch uint64) *chain.Header {
	body, diff, root := tinyPayload(parent.Height + 1)
	f := parent.Child()
	f.Weight, f.Attempt, f.StateRoot = parent.Weight+1, branch, root
	f.BodyHash, f.BodyLen, f.DiffHash, f.DiffLen = body.Hash(), uint32(len(body.Bytes())), diff.Hash(), uint32(len(diff.Bytes()))
	h, _ := chain.DecodeHeader(append(f.Raw(), make([]byte, ed25519.SignatureSize)...))
	return h
}

func tinyBranch(parent *chain.Header, branch uint64, count int) (headers []*chain.Header) {
	for range count {
		parent = tinyChild(parent, branch)
		headers = append(headers, parent)
	}
	return headers
}

func (n bare) pour(headers ...*chain.Header) {
	for some := range slices.Chunk(headers, wire.MaxWants) {
		for _, h := range some {
			body, diff, _ := tinyPayload(h.Height)
			_, _ = n.OfferPayload(h, body, diff)
		}
		n.pass(0)
	}
}

func (n bare) extend(count int) {
	for ; count > 0; count -= 1000 {
		n.pour(tinyBranch(n.Head(), 0, min(count, 1000))...)
	}
}

// fetch announces a branch, and supplies what the node asks for until that is the head.
func (n bare) fetch(branch []*chain.Header) {
	first, tip := branch[0].Height, branch[len(branch)-1]
	for n.OfferHeaders(tip); n.Head().Ref() != tip.Ref(); n.pass(10 * time.Millisecond) {
		for _, gap := range n.MissingHeaders() {
			if gap.Rising {
				gap.Last = min(gap.Last, gap.First+wire.MaxHeaders-1)
			}
			n.OfferHeaders(branch[max(gap.First, first, gap.Last-min(gap.Last, wire.MaxHeaders-1))-first : gap.Last+1-first]...)
		}
		var wanted []*chain.Header
		for need := range n.MissingPayloads() {
			if wanted = append(wanted, need.Header); len(wanted) == wire.MaxWants {
				break
			}
		}
		n.pour(wanted...)
	}
}

func liveHeapMiB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / (1 << 20)
}

// BenchmarkTip measures one block at the tip, with a certificate for every tenth, and finality as far behind as on the
// usual chain and on the fastest. Reorg has each block replace the one before. Put TMPDIR in memory to leave out the disk.
func BenchmarkTip(b *testing.B) {
	for _, lag := range []int{900, 18_000} {
		for _, reorg := range []bool{false, true} {
			b.Run(fmt.Sprintf("lag=%d/reorg=%t", lag, reorg), func(b *testing.B) {
				n := newBare(b, stages.Config{})
				line := tinyBranch(n.Head(), 0, lag+b.N)
				n.pour(line[:lag]...)
				b.ReportAllocs()
				b.ResetTimer()
				for i, h := range line[lag:] {
					if reorg {
						rival := h
						for branch := uint64(1); !h.Beats(rival) && branch < 100; branch++ {
							rival = tinyChild(n.Head(), branch)
						}
						n.pour(rival)
					}
					if n.pour(h); i%10 == 0 {
						n.OfferCertificate(chain.SignCertificate(chain.Network{}, line[i].Ref(), network.FinalityKey))
					}
				}
			})
		}
	}
}

// BenchmarkDeepReorg measures, for each block, a rival of all the chain that wins only by its last. Give the depth as -benchtime=140000x.
func BenchmarkDeepReorg(b *testing.B) {
	n := newBare(b, stages.Config{})
	rival := tinyBranch(n.Head(), 1, b.N+1)
	n.extend(b.N)
	b.ResetTimer()
	n.fetch(rival)
}

// BenchmarkStall measures blocks that come with no finality, and the heap at the end.
func BenchmarkStall(b *testing.B) {
	n := newBare(b, stages.Config{})
	n.extend(b.N)
	b.ReportMetric(liveHeapMiB(), "heap-MiB")
	runtime.KeepAlive(n)
}
