package local

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/labnode"
	"github.com/tessel-network/tessel/lab/record"
)

const (
	// A live node is asked at each new head, so polling only has to notice that it is no
	// longer live. Any other node is polled more often, to time its return.
	pollLive    = 500 * time.Millisecond
	pollSyncing = 50 * time.Millisecond
	// progressEvery thins out the record of a long catch-up.
	progressEvery = time.Second
	// queryTimeout is how long a client waits before it counts itself refused.
	queryTimeout = 5 * time.Second
	// maxQueriesAtOnce bounds the load on a node that has stopped answering.
	maxQueriesAtOnce = 64
)

// probe watches one process from outside. Lag ends when a state query has been
// answered at a block; the subscription only says when to ask.
func (m *member) probe(ctx context.Context, p *process) {
	var note labnode.Note
	select {
	case note = <-p.listening:
	case <-ctx.Done():
	}
	if m.checker == nil || ctx.Err() != nil {
		return
	}
	c := client.New(note.Listening)
	defer c.Close()
	submit := client.New(note.Submit)
	defer submit.Close()
	m.mu.Lock()
	m.client = submit
	m.mu.Unlock()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	moved := make(chan struct{}, 1)
	tasks.Go(func() { watchHeads(ctx, c, moved) })
	tasks.Go(func() { m.load(ctx, c, &tasks) })
	for i := range m.r.plan.Queries.Subscribers {
		tasks.Go(func() { m.subscribe(ctx, c, rand.New(rand.NewPCG(uint64(i), uint64(m.Index)))) })
	}
	rng := rand.New(rand.NewPCG(m.r.plan.Seed, uint64(m.Index)))
	for wait := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-moved:
			m.askHead(ctx, c, rng)
		case <-time.After(wait):
		}
		wait = m.askStatus(ctx, c, rng)
	}
}

func watchHeads(ctx context.Context, c *client.Client, moved chan<- struct{}) {
	for ctx.Err() == nil {
		heads, err := c.Heads(ctx)
		for err == nil {
			select {
			case moved <- struct{}{}:
			default:
			}
			_, err = heads.Next(ctx)
			if err != nil {
				heads.Close()
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(pollSyncing):
		}
	}
}

// askStatus returns how long to wait before asking again.
func (m *member) askStatus(ctx context.Context, c *client.Client, rng *rand.Rand) time.Duration {
	asked := m.r.now()
	s, err := c.Status(ctx)
	at := m.r.now()
	if err != nil || !m.r.source.await(ctx, sighting{at, s.Head, s.Saved.Headers}) {
		return pollSyncing
	}
	state := record.StateNamed(string(s.State))
	if state == record.Halted && m.diskFailed.Load() {
		return pollSyncing // on its way down
	}
	status := check.Status{
		State: state, Head: s.Head, Finalized: s.Finalized, Base: s.Base,
		Headers: s.Saved.Headers, Bodies: s.Saved.Bodies, Diffs: s.Saved.Diffs, Took: at - asked,
		Unlinked: check.SaysUnlinked(s.Reason),
	}
	m.checker.Status(at, status)
	m.r.journal.note(entry{m.Index, at, status})
	m.mu.Lock()
	known, lastState, lastAt := m.head, m.state, m.record.Steps[len(m.record.Steps)-1].At
	due := state != lastState || known == chain.Ref{} || at-lastAt > progressEvery
	if progress := m.record.Progress; (state != record.Live || lastState != state) && (len(progress) == 0 || at-progress[len(progress)-1].At > progressEvery || state == record.Live) {
		m.record.Progress = append(progress, record.Progress{
			At: at, Headers: uint32(s.Saved.Headers), Bodies: uint32(s.Saved.Bodies), Diffs: uint32(s.Saved.Diffs), Head: uint32(s.Head.Height),
		})
	}
	m.mu.Unlock()
	if state != record.Live {
		if due {
			m.observe(at, state, s.Head)
		}
		return pollSyncing
	}
	if lastState != record.Live || known != s.Head {
		m.askHead(ctx, c, rng)
	}
	return pollLive
}

func (m *member) askHead(ctx context.Context, c *client.Client, rng *rand.Rand) {
	q := m.r.chain.query(rng)
	q.Proof = false
	if rng.IntN(2) == 0 {
		for range 8 {
			if key := m.r.checker.ContestedKey(rng); key != nil {
				q.Keys = append(q.Keys, key)
			}
		}
	}
	if block, at, err := m.ask(ctx, c, q); err == nil {
		m.observe(at, record.Live, block)
	}
}

// ask has the checker judge the answer, and says when it came.
func (m *member) ask(ctx context.Context, c *client.Client, q api.Query) (chain.Ref, time.Duration, error) {
	asked := m.r.now()
	a, err := c.State(ctx, q)
	at := m.r.now()
	if err != nil {
		return chain.Ref{}, at, err
	}
	answer := check.Answer{AskedAt: asked, Latest: q.Block == api.Latest, Block: chain.Ref{Height: a.Height, Hash: a.Hash}, StateRoot: a.StateRoot, Stale: a.Stale}
	for _, key := range q.Keys {
		answer.Keys = append(answer.Keys, key)
	}
	for _, value := range a.Values {
		answer.Values = append(answer.Values, nil)
		if value != nil {
			answer.Values[len(answer.Values)-1] = *value
		}
	}
	if q.Proof {
		answer.Proofs = [][]byte{}
	}
	for _, proof := range a.Proofs {
		answer.Proofs = append(answer.Proofs, proof)
	}
	if m.r.source.await(ctx, sighting{at: at, block: answer.Block}) {
		m.checker.Answer(at, answer)
	}
	return answer.Block, at, nil
}

// load sends the scenario's queries at random times, whether or not earlier
// ones have been answered.
func (m *member) load(ctx context.Context, c *client.Client, tasks *sync.WaitGroup) {
	rate := m.r.plan.Queries.PerSecond
	rng, slots := rand.New(rand.NewPCG(uint64(m.r.now()), uint64(m.Index))), make(chan struct{}, maxQueriesAtOnce)
	for at := m.r.now(); rate > 0 && m.r.sleepUntil(ctx, at); at += time.Duration(rng.ExpFloat64() / rate * float64(time.Second)) {
		m.mu.Lock()
		owed, paused := m.live, m.paused
		m.mu.Unlock()
		if paused {
			continue
		}
		q, draw := m.r.chain.query(rng), rng.Uint64()
		select {
		case slots <- struct{}{}:
		default:
			m.tally(owed, false)
			continue
		}
		tasks.Go(func() {
			defer func() { <-slots }()
			limited, cancel := context.WithTimeout(ctx, queryTimeout)
			defer cancel()
			block, _, err := m.ask(limited, c, q)
			if _, refused := errors.AsType[*api.Error](err); err == nil || refused || (ctx.Err() == nil && limited.Err() != nil) {
				m.tally(owed, err == nil) // a connection that breaks is a node that has stopped
			}
			if err == nil {
				m.lookBack(limited, c, q, block, draw)
			}
		})
	}
}

// lookBack follows one answer in twenty with a query of the recent past, and
// one in two hundred with a request for any earlier block.
func (m *member) lookBack(ctx context.Context, c *client.Client, q api.Query, head chain.Ref, draw uint64) {
	switch kind, rest := draw%200, draw/200; {
	case kind < 10:
		height := head.Height - rest%min(30, head.Height+1)
		q.Block = api.AtHeight(height)
		if _, at, err := m.ask(ctx, c, q); errors.Is(err, api.ErrUnknown) || errors.Is(err, api.ErrPruned) {
			m.checker.NotRetained(at, head, height)
		}
	case kind == 10:
		height := rest % (head.Height + 1)
		if b, err := c.Block(ctx, api.AtHeight(height)); err == nil && m.r.source.await(ctx, sighting{at: m.r.now(), block: b.Header.Ref()}) {
			m.checker.Block(m.r.now(), height, b)
		}
	}
}

func (m *member) tally(owed, answered bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if owed && (answered || !m.paused) {
		m.total.Asked++
		if answered {
			m.total.Answered++
		}
	}
}
