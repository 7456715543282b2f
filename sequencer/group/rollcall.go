package group

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/chain"
)

var (
	errOtherFiles = errors.New("a member has restarted with another genesis file, and no majority is known to take the block")
	errNoRollCall = errors.New("no majority of the members has answered since the block was signed")
)

// rollCall is the last answer of one member. Only one question to it is under way, and entries that wait meanwhile share the next.
type rollCall struct {
	turn    chan struct{} // is full while it is being asked, and guards the rest
	askedAt time.Time
	keys    uint64
}

// lastKeys are those of a genesis file that members show each other.
func lastKeys(keys []chain.Sequencer) []chain.Sequencer { return keys[max(0, len(keys)-shownKeys):] }

// digestOf stands for a file's keys in the answer to a ping.
func digestOf(keys []chain.Sequencer) uint64 {
	var listed []byte
	for _, s := range lastKeys(keys) {
		listed = append(binary.BigEndian.AppendUint64(listed, s.FromHeight), s.PublicKey...)
	}
	sum := sha256.Sum256(listed)
	return binary.BigEndian.Uint64(sum[:])
}

// callRoll fails unless a majority, asked after this call has begun, runs with one of some genesis files.
//
// It comes before Raft is given the entry. To have members refuse it would be too late:
// once it is in the leader's log, nothing else can commit before it does.
func (g *Group) callRoll(members roster, files [][]chain.Sequencer) error {
	if len(files) == 0 {
		return nil
	}
	began, term := time.Now(), g.raft.CurrentTerm()
	ctx, cancel := context.WithTimeout(g.ctx, commitTimeout)
	defer cancel()
	answers := make(chan uint64, len(members))
	for _, s := range members.voters() {
		if s.Member.ID() == g.self.ID() {
			answers <- digestOf(g.cfg.Genesis.Sequencers)
		} else {
			go g.askKeys(ctx, s.Member, began, answers)
		}
	}
	failure := errNoRollCall
	for needed, ticks := members.majority(), time.Tick(commitNotice); needed > 0; {
		select {
		case keys := <-answers:
			if slices.ContainsFunc(files, func(file []chain.Sequencer) bool { return digestOf(file) == keys }) {
				needed--
			} else {
				failure = errOtherFiles
			}
		case <-ticks:
			lease, _ := g.timeouts()
			deposed := g.raft.State() != raft.Leader || g.raft.CurrentTerm() != term
			if deposed || ctx.Err() != nil || (failure == errOtherFiles && time.Since(began) > lease) {
				return failure
			}
		}
	}
	return nil
}

// askKeys sends a member's answer to a question that was put after some time, unless ctx ends first.
func (g *Group) askKeys(ctx context.Context, m Member, after time.Time, answers chan<- uint64) {
	held, _ := g.rollCalls.LoadOrStore(m.String(), &rollCall{turn: make(chan struct{}, 1)})
	last := held.(*rollCall)
	select {
	case last.turn <- struct{}{}:
		defer func() { <-last.turn }()
	case <-ctx.Done():
		return
	}
	for id, address := m.server(); !last.askedAt.After(after); {
		if ctx.Err() != nil {
			return
		}
		var pong raft.AppendEntriesResponse
		if askedAt := time.Now(); g.transport.roll.AppendEntries(id, address, g.transport.newPing(), &pong) == nil {
			last.askedAt, last.keys = askedAt, pong.LastLog
		} else {
			g.pause(retryPause)
		}
	}
	answers <- last.keys
}
