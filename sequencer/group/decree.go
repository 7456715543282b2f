package group

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/sequencer/journal"
)

// decree is a roster that the operator puts at the end of one member's log, when there is no leader to do it.
//
// To Raft it is the one entry of a leader that then died. So a release first wins the decree's term, by the
// votes of all who answer, and only then compares their logs. The holder is elected, and commits the decree.
type decree struct {
	Term   uint64
	Roster roster
	// FromJournal replaces the holder's log with a snapshot of its journal's end.
	FromJournal bool
}

var errOvertaken = errors.New("an election or another command has come first")

// tellRaft gives this member's Raft a message, as if from another member.
func tellRaft[Reply any](t *transport, message any, stream io.Reader) (*Reply, error) {
	answered := make(chan raft.RPCResponse, 1)
	_ = t.deliver(raft.RPC{Command: message, Reader: stream, RespChan: answered}) // it fails once the member has stopped
	select {
	case got := <-answered:
		reply, _ := got.Response.(*Reply)
		return reply, got.Error
	case <-t.group.ctx.Done():
		return nil, t.group.Err()
	}
}

// spendVote moves Raft to a term, and gives its vote there to a name that is no member's.
func (t *transport) spendVote(term uint64, name string) error {
	reply, err := tellRaft[raft.RequestVoteResponse](t, &raft.RequestVoteRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, Addr: []byte(name)},
		Term:      term, LastLogTerm: math.MaxUint64,
	}, nil)
	if err == nil && !reply.Granted {
		return errOvertaken
	}
	return err
}

// fence gives this member's vote to a release, and reports once no earlier leader can add to its log or its journal.
func (o *operator) fence(term uint64, name string) (report, error) {
	err := o.transport.spendVote(term, name)
	o.transport.importing.Lock()
	defer o.transport.importing.Unlock()
	return o.surveyor.report(), err
}

// enact writes a decree after the end of this member's log.
func (o *operator) enact(d decree) error {
	last := o.store.last()
	if !d.FromJournal {
		return o.appendRoster(d.Term, last, logPosition{d.Term, last.Index + 1}, d.Roster)
	}
	// A member would take a snapshot before the end of its own log for one that was overtaken.
	index := last.Index + 1
	for _, got := range o.surveyor.survey(o.ctx) {
		index = max(index, got.Last.Index+1)
	}
	contents, _ := binary.Append(nil, binary.BigEndian, o.Journal().State().End) // it has a fixed size
	reply, err := tellRaft[raft.InstallSnapshotResponse](o.transport, &raft.InstallSnapshotRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, SnapshotVersion: raft.SnapshotVersionMax,
		Term: d.Term, LastLogTerm: d.Term, LastLogIndex: index, Size: int64(len(contents)),
		Configuration: raft.EncodeConfiguration(d.Roster.configuration()), ConfigurationIndex: index,
	}, bytes.NewReader(contents))
	if err == nil && !reply.Success {
		return errOvertaken
	}
	return err
}

// appendRoster puts a roster in the log, as a leader of a term would.
func (o *operator) appendRoster(term uint64, previous, at logPosition, members roster) error {
	reply, err := tellRaft[raft.AppendEntriesResponse](o.transport, &raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax},
		Term:      term, PrevLogTerm: previous.Term, PrevLogEntry: previous.Index,
		Entries: []*raft.Log{{Term: at.Term, Index: at.Index, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(members.configuration())}},
	}, nil)
	if err == nil && !reply.Success {
		return errOvertaken
	}
	return err
}

// fallsShort reports whether this member's log, were all of it committed, would not take a journal to a position.
func (o *operator) fallsShort(goal journal.Position) bool {
	end, applied := o.replica.position()
	if end.Count >= goal.Count {
		return false
	}
	snapshot, _, _ := o.store.Open(stateName)
	var entry raft.Log
	for index := max(applied, snapshot.Index) + 1; end != goal && o.store.GetLog(index, &entry) == nil; index++ {
		if e, err := journal.DecodeEntry(entry.Data); entry.Type == raft.LogCommand && err == nil && e.After == end {
			end = e.End()
		}
	}
	return end != goal
}
