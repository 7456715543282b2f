package group

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// notedPipeline lists its messages, each as the entry that it follows, how many it has, and its word.
type notedPipeline struct {
	raft.AppendPipeline
	sent []string
}

func (p *notedPipeline) AppendEntries(m *raft.AppendEntriesRequest, _ *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	p.sent = append(p.sent, fmt.Sprintf("%d+%d%s", m.PrevLogEntry, len(m.Entries), *wordOf(m)))
	return nil, nil
}

func TestAnUnsavedEntryGoesOnceInOrderAndOnlyToAMemberThatKnowsTheWord(t *testing.T) {
	c := runningCluster(t, 3)
	const term = 7
	entries := func(indexes ...uint64) (list []*raft.Log) {
		for _, index := range indexes {
			list = append(list, &raft.Log{Index: index, Term: term})
		}
		return list
	}
	for knows, want := range map[bool][]string{
		true:  {"0+1", "1+1unsaved", "1+0", "2+0saved", "2+1unsaved", "3+1saved", "4+2"},
		false: {"0+1", "1+0", "1+1", "2+2", "4+2"},
	} {
		var sent []string
		c.eventually("a member leads throughout", func() bool {
			leader, _ := c.roles()
			g, noted := leader.group(), new(notedPipeline)
			p, began := &pipeline{AppendPipeline: noted, group: g, to: "member"}, g.raft.CurrentTerm()
			saved := func(previous uint64, indexes ...uint64) {
				_, _ = p.AppendEntries(&raft.AppendEntriesRequest{Term: term, PrevLogEntry: previous, PrevLogTerm: term, Entries: entries(indexes...)}, nil)
			}
			led := g.leads()
			saved(0, 1)
			p.knowsWords.Store(knows)
			p.sendUnsaved(entries(2))
			saved(1)
			saved(1, 2)
			p.sendUnsaved(entries(2)) // which Raft has overtaken
			p.sendUnsaved(entries(3))
			saved(2, 3, 4)
			p.sendUnsaved(entries(6))
			p.sendUnsaved([]*raft.Log{{Index: 5, Term: term + 1}})
			p.sendUnsaved([]*raft.Log{{Index: 5, Term: term, Type: raft.LogConfiguration}})
			saved(4, 5, 6)
			sent = noted.sent
			return led && g.leads() && g.raft.CurrentTerm() == began
		})
		if !slices.Equal(sent, want) {
			t.Errorf("it has sent %v, and not %v", sent, want)
		}
	}
}

func TestMembersSaveAnEntryWhileItsLeaderDoes(t *testing.T) {
	testmark.Slow(t)
	c, hung := hangingCluster(t)
	c.eventually("a member has saved an entry before its leader", func() bool {
		c.commit(2) // so that Raft has a pipeline
		c.settle()
		leader, others := c.roles()
		g := leader.group()
		e, before := c.nextEntry(g), g.store.last()
		hung.Store(leader)
		outcome := g.Append(e)
		isAhead := func() bool { return others[0].group().store.last() == logPosition{before.Term, before.Index + 1} }
		g.briefly(isAhead)
		early := isAhead() && g.store.last() == before
		hung.Store(nil)
		_ = c.record(e, outcome)
		return early
	})
	c.commit(1)
	c.settle()
}
