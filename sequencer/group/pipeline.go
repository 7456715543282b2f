package group

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"
)

// A message with unsavedWord has entries that its sender is still saving. One with savedWord follows them once that has ended.
const unsavedWord, savedWord = "unsaved", "saved"

// pipeline is a leader's connection to a member that keeps up.
//
// Raft sends an entry only once it has saved it, which puts two fsyncs in a row. Here the entry leaves as that save begins, and
// is left out of Raft's own message. Raft is given the answer as any other, and still counts its own copy only once that is
// saved. So a commit needs the same majority as ever. See journal/commit-in-one-round-trip.md.
type pipeline struct {
	raft.AppendPipeline
	group   *Group
	to      raft.ServerID
	answers chan raft.AppendFuture
	saving  chan []*raft.Log
	cancel  context.CancelFunc
	// knowsWords is set by an answer on this connection. A standby of 695a081f takes every entry for one that its leader has saved.
	knowsWords atomic.Bool

	mu   sync.Mutex                 // is held while a message is sent, and guards these two
	last *raft.AppendEntriesRequest // Raft's
	end  logPosition                // of all that was sent
}

// knowsWordsIn is where an answer has room for that. Raft reads the field only in a refusal.
func knowsWordsIn(success *raft.AppendEntriesResponse) *bool { return &success.NoRetryBackoff }

// endOf is the last entry that a message has or follows.
func endOf(m *raft.AppendEntriesRequest) logPosition {
	if len(m.Entries) == 0 {
		return logPosition{m.PrevLogTerm, m.PrevLogEntry}
	}
	last := m.Entries[len(m.Entries)-1]
	return logPosition{last.Term, last.Index}
}

func (t *transport) AppendEntriesPipeline(id raft.ServerID, to raft.ServerAddress) (raft.AppendPipeline, error) {
	inner, err := t.NetworkTransport.AppendEntriesPipeline(id, to)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(t.group.ctx)
	p := &pipeline{AppendPipeline: inner, group: t.group, to: id, answers: make(chan raft.AppendFuture), saving: make(chan []*raft.Log, 1), cancel: cancel}
	t.pipelines.Store(p, nil)
	go p.watchAnswers(ctx)
	go p.watchSaves(ctx)
	return p, nil
}

// noteSaving hears of the entries that this member begins to save. It waits for no member.
func (t *transport) noteSaving(entries []*raft.Log) {
	woken := false
	for p := range t.pipelines.Range {
		select {
		case p.(*pipeline).saving <- entries:
			woken = true
		default: // it is behind, and Raft will send them
		}
	}
	if woken {
		runtime.Gosched() // so that they leave before this thread blocks in the save
	}
}

func (p *pipeline) watchSaves(ctx context.Context) {
	defer p.group.transport.pipelines.Delete(p)
	for {
		select {
		case entries := <-p.saving:
			p.sendUnsaved(entries)
		case <-ctx.Done():
			return
		}
	}
}

// sendUnsaved leaves to Raft all but the commands of this term that follow what has been sent.
func (p *pipeline) sendUnsaved(entries []*raft.Log) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isOther := func(e *raft.Log) bool { return e.Type != raft.LogCommand || e.Term != p.last.Term }
	if !p.knowsWords.Load() || !p.group.leads() || entries[0].Index != p.end.Index+1 || slices.ContainsFunc(entries, isOther) {
		return
	}
	m := &raft.AppendEntriesRequest{
		RPCHeader: p.last.RPCHeader, Term: p.last.Term, LeaderCommitIndex: p.last.LeaderCommitIndex,
		PrevLogEntry: p.end.Index, PrevLogTerm: p.end.Term, Entries: entries,
	}
	*wordOf(m) = []byte(unsavedWord)
	_, _ = p.send(m, new(raft.AppendEntriesResponse)) // the connection is then broken for Raft's message too
}

func (p *pipeline) AppendEntries(m *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	if err := p.group.checkProgress(); err != nil {
		return nil, err
	}
	p.group.succession.tellHeir(p.to, m)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last, m = m, new(*m)
	for len(m.Entries) > 0 && m.Entries[0].Index <= p.end.Index {
		m.PrevLogEntry, m.PrevLogTerm, m.Entries = m.Entries[0].Index, m.Entries[0].Term, m.Entries[1:]
		*wordOf(m) = []byte(savedWord)
	}
	return p.send(m, reply)
}

func (p *pipeline) send(m *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	answer, err := p.AppendPipeline.AppendEntries(p.group.bursts.abridge(p.to, m), reply)
	if err == nil {
		p.end = later(p.end, endOf(m))
	}
	return answer, err
}

// watchAnswers shows them to the bursts on their way to Raft, which would keep their errors to itself.
func (p *pipeline) watchAnswers(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case answer := <-p.AppendPipeline.Consumer():
			if p.group.bursts.answered(p.to, answer.Error()); len(answer.Request().Entries) > 0 {
				p.group.metrics.step("answer", string(p.to), answer.Start())
				p.knowsWords.Store(answer.Response().Success && *knowsWordsIn(answer.Response()))
			}
			select {
			case p.answers <- answer:
			case <-ctx.Done():
			}
		case <-ctx.Done():
		}
	}
}

func (p *pipeline) Consumer() <-chan raft.AppendFuture { return p.answers }

func (p *pipeline) Close() error {
	p.cancel()
	return p.AppendPipeline.Close()
}
