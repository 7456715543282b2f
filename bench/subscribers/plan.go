package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// block is one that has yet to be signed, with what its events must say.
type block struct {
	parent *block
	diff   *chain.Diff
	root   chain.Hash
	weight uint64
	writes []write // by key

	header *chain.Header
	headAt time.Time
}

// write has the digests of a change's JSON in an apply and in an undo.
type write struct {
	key           uint64 // its start, which is unique
	applied, undo uint64
}

// plan is all blocks of a run. They are made beforehand, so that the node has the machine.
type plan struct {
	trunk, removed, rival, missed, after []*block
	workload                             workload // at the end of the trunk
}

// workload has the reference chain's keys and their skew, in writes that fill a block.
type workload struct {
	refchain.Workload
	keyBytes int
}

func (w workload) popularKey(random *rand.Rand) []byte { return w.KeyToQuery(random, 0)[:w.keyBytes] }

type planner struct {
	*options
	workload
	random *rand.Rand
	state  *statedb.Store
	values map[uint64]uint64 // the digest of each key's last change
	tip    *block
	err    error
}

func (o *options) makePlan(ctx context.Context, random *rand.Rand) (all plan, _ error) {
	state, err := statedb.Open(statedb.Options{FS: vfs.NewMem(), Dir: "state", MemoryBytes: 1 << 30})
	if err != nil {
		return all, err
	}
	p := &planner{options: o, random: random, state: state, values: map[uint64]uint64{}}
	p.workload = workload{refchain.New(o.Seed, refchain.Reference), min(refchain.KeyBytes, o.writeBytes()/2)}
	all.trunk = p.grow(ctx, o.Trunk)
	all.workload = p.workload
	switch o.Event {
	case "restart":
		all.missed = p.grow(ctx, o.Depth)
	case "reorg":
		all.rival = p.grow(ctx, cmp.Or(o.Rival, o.Depth))
		all.rival[len(all.rival)-1].weight = uint64(o.Depth) + 1
	}
	all.after = p.grow(ctx, o.After)
	if o.Event == "reorg" {
		for ; p.tip != all.trunk[o.Trunk-1]; p.tip = p.tip.parent {
			for _, w := range p.tip.writes {
				p.values[w.key] = w.undo
			}
		}
		p.workload, p.err = all.workload, cmp.Or(p.err, state.Unwind(uint64(o.Trunk)))
		state.Finalize(uint64(o.Trunk + o.Depth))
		all.removed = p.grow(ctx, o.Depth)
		if len(all.rival) >= o.Depth { // so that the reorg comes only with the last of the rival
			all.removed[o.Depth-1].weight = uint64(len(all.rival)-o.Depth) + 2
		}
	}
	return all, errors.Join(p.err, state.Close())
}

func (o *options) writeBytes() int {
	return min((chain.MaxPayloadBytes-chain.BodyOverheadBytes)/o.Writes, 240) - chain.WriteOverheadBytes
}

func (p *planner) grow(ctx context.Context, count int) (blocks []*block) {
	for i := 0; i < count && p.err == nil; i++ {
		b, writes := &block{parent: p.tip}, p.nextWrites()
		for _, w := range writes {
			key := binary.BigEndian.Uint64(w.Key)
			noted := write{key, digestOf(w), cmp.Or(p.values[key], digestOf(chain.Write{Key: w.Key}))}
			b.writes, p.values[key] = append(b.writes, noted), noted.applied
		}
		slices.SortFunc(b.writes, func(a, b write) int { return cmp.Compare(a.key, b.key) })
		b.diff, p.tip, blocks = chain.NewDiff(writes), b, append(blocks, b)
		height := p.state.Head().Height + 1
		p.err = p.state.Produce(ctx, []*chain.Diff{b.diff}, func(_ int, root chain.Hash) (chain.Ref, error) {
			b.root = root
			return chain.Ref{Height: height, Hash: root}, nil
		})
	}
	return blocks
}

func (p *planner) nextWrites() (writes []chain.Write) {
	taken := map[string]bool{}
	for len(writes) < p.Writes {
		w := chain.Write{Key: p.popularKey(p.random)}
		if taken[string(w.Key)] {
			w.Key = p.Key(p.random.Uint64N(p.Workload.Keys + 1))[:p.keyBytes]
		}
		for isNew := p.random.Float64() < p.Creates; isNew || taken[string(w.Key)]; isNew = false {
			w.Key = p.Key(p.Workload.Keys)[:p.keyBytes]
			p.Workload.Keys++
		}
		if p.random.Float64() >= p.DeleteShare {
			w.Value = make([]byte, p.writeBytes()-p.keyBytes)
			copy(w.Value, binary.BigEndian.AppendUint64(nil, p.random.Uint64()))
		}
		taken[string(w.Key)], writes = true, append(writes, w)
	}
	return writes
}

var digestSeed = maphash.MakeSeed()

// digestOf hashes a change as the node spells it, without its braces.
func digestOf(w chain.Write) uint64 {
	text := hex.AppendEncode(append(make([]byte, 0, 512), `"key":"0x`...), w.Key)
	if w.Value == nil {
		return maphash.Bytes(digestSeed, append(text, `","value":null`...))
	}
	return maphash.Bytes(digestSeed, append(hex.AppendEncode(append(text, `","value":"0x`...), w.Value), '"'))
}

// digest sums those of the changes that an event of the block must have. The filter selects no key twice.
func (b *block) digest(filter api.Filter, undo bool) (sum uint64) {
	add := func(first, last uint64) {
		i, _ := slices.BinarySearchFunc(b.writes, first, func(w write, key uint64) int { return cmp.Compare(w.key, key) })
		for ; i < len(b.writes) && b.writes[i].key <= last; i++ {
			if undo {
				sum += b.writes[i].undo
			} else {
				sum += b.writes[i].applied
			}
		}
	}
	for _, key := range filter.Keys {
		add(binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key))
	}
	for _, prefix := range filter.Prefixes {
		add(uint64(prefix[0])<<56, uint64(prefix[0])<<56|(1<<56-1))
	}
	if len(filter.Keys)+len(filter.Prefixes) == 0 {
		add(0, 1<<64-1)
	}
	return sum
}
