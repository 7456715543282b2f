package stages_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/proof"
)

var (
	network = refchain.NewNetwork(1)
	epoch   = time.UnixMilli(1_800_000_000_000)
	allKeys = func() (keys [][]byte) {
		for i := range 24 {
			keys = append(keys, fmt.Appendf(nil, "key%d", i))
		}
		return keys
	}()
)

// block is a signed block with the state that it should lead to.
type block struct {
	*chain.Block
	parent  *block
	state   map[string][]byte
	invalid bool // its root or its header, or an ancestor's
}

func (b *block) ref() chain.Ref { return b.Header.Ref() }

func (b *block) at(height uint64) *block {
	for b != nil && b.Header.Height > height {
		b = b.parent
	}
	return b
}

// after lists the blocks above a height, lowest first.
func (b *block) after(height uint64) (blocks []*block) {
	for ; b.Header.Height > height; b = b.parent {
		blocks = append(blocks, b)
	}
	slices.Reverse(blocks)
	return blocks
}

func (b *block) certificate() *chain.Certificate {
	return chain.SignCertificate(network.Genesis.Network(), b.ref(), network.FinalityKey)
}

// world is everything that the sequencer has signed.
type world struct {
	genesis          *block
	blocks           map[chain.Ref]*block
	rng              *rand.Rand
	transactionBytes int
	ballast          int // puts that each block adds, so that the state has many buckets
}

func newWorld() *world {
	w := &world{genesis: &block{Block: network.Genesis.Block(), state: map[string][]byte{}}, rng: rand.New(rand.NewPCG(1, 2)), transactionBytes: 600}
	w.blocks = map[chain.Ref]*block{w.genesis.ref(): w.genesis}
	return w
}

// grow signs blocks on a parent and returns the last. Changes apply to each.
func (w *world) grow(b *block, count int, changes ...func(*chain.Fields)) *block {
	for range count {
		state := maps.Clone(b.state)
		var writes []chain.Write
		for _, i := range w.rng.Perm(len(allKeys))[:3] {
			write := chain.Write{Key: allKeys[i]}
			delete(state, string(write.Key))
			if w.rng.IntN(4) > 0 {
				write.Value = fmt.Appendf(nil, "%x", w.rng.Uint64())
				state[string(write.Key)] = write.Value
			}
			writes = append(writes, write)
		}
		for i := range w.ballast {
			write := chain.Write{Key: fmt.Appendf(nil, "ballast%d/%d", w.rng.IntN(64), i), Value: bytes.Repeat(fmt.Appendf(nil, "%016x", w.rng.Uint64()), 16)}
			state[string(write.Key)] = write.Value
			writes = append(writes, write)
		}
		diff := chain.NewDiff(writes)
		number := fmt.Append(nil, w.rng.Uint64())
		transaction := append(bytes.Repeat([]byte("0"), w.transactionBytes-len(number)), number...)
		body := chain.NewBody([][]byte{transaction}, diff)
		fields := chain.Fields{
			Network: network.Genesis.Network(), Height: b.Header.Height + 1, Parent: b.Header.Hash(),
			TimeMs: uint64(epoch.UnixMilli()) + 1, Weight: b.Header.Weight + 1,
			BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())),
			DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes())), StateRoot: proof.Root(state),
		}
		root := fields.StateRoot
		for _, change := range changes {
			change(&fields)
		}
		header := fields.Sign(network.SequencerKey)
		invalid := b.invalid || fields.StateRoot != root || header.CheckParent(b.Header) != nil
		b = &block{Block: &chain.Block{Header: header, Body: body, Diff: diff}, parent: b, state: state, invalid: invalid}
		w.blocks[b.ref()] = b
	}
	return b
}

func wrongRoot(f *chain.Fields) { f.StateRoot[0]++ }

func heavier(by uint64) func(*chain.Fields) { return func(f *chain.Fields) { f.Weight += by } }

func signedAt(d time.Duration) func(*chain.Fields) {
	return func(f *chain.Fields) { f.TimeMs = uint64(epoch.Add(d).UnixMilli()) }
}

func everyTwoSeconds(f *chain.Fields) { signedAt(time.Duration(f.Height) * 2 * time.Second)(f) }

// env runs jobs and timers one at a time, in a seeded order. A job's done comes
// some steps after its Run, as in a node.
type env struct {
	machine.Env
	now    time.Time
	rng    *rand.Rand
	queues [machine.Queues][]*job
	stuck  [machine.Queues]bool
	timers []*timer
	began  func() // if set, jobs run at once, as on another core, and this follows
}

func (e *env) Rand() *rand.Rand { return e.rng }

type job struct{ run, done func() }

type timer struct {
	at time.Time
	f  func()
}

func (t *timer) Stop() { t.f = func() {} }

func (e *env) Now() time.Time { return e.now }

func (e *env) After(d time.Duration, f func()) machine.Timer {
	t := &timer{e.now.Add(d), f}
	e.timers = append(e.timers, t)
	slices.SortStableFunc(e.timers, func(a, b *timer) int { return a.at.Compare(b.at) })
	return t
}

func (e *env) Do(j machine.Job, done func()) {
	if e.began != nil && j.Run != nil {
		j.Run()
		j.Run = nil
		e.began()
	}
	e.queues[j.Queue] = append(e.queues[j.Queue], &job{j.Run, done})
}

// step does one thing that is due, and reports whether there was any.
func (e *env) step() bool {
	for _, q := range e.rng.Perm(len(e.queues) + 1) {
		if q == len(e.queues) {
			if len(e.timers) == 0 || e.timers[0].at.After(e.now) {
				continue
			}
			t := e.timers[0]
			e.timers = e.timers[1:]
			t.f()
			return true
		}
		if len(e.queues[q]) == 0 || e.stuck[q] {
			continue
		}
		if j := e.queues[q][0]; j.run != nil {
			j.run()
			j.run = nil
		} else {
			e.queues[q] = e.queues[q][1:]
			j.done()
		}
		return true
	}
	return false
}

// pass lets time go by.
func (e *env) pass(d time.Duration) {
	for end := e.now.Add(d); ; e.now = e.timers[0].at {
		for e.step() {
		}
		if len(e.timers) == 0 || e.timers[0].at.After(end) {
			e.now = end
			return
		}
	}
}

// forget takes a block out of the world again, as later nodes are seeded by the number of its blocks.
func (w *world) forget(b *block) { delete(w.blocks, b.ref()) }

func (b *block) sinceEpoch() time.Duration { return time.UnixMilli(int64(b.Header.TimeMs)).Sub(epoch) }
