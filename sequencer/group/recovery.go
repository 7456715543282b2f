package group

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"
)

// recovery keeps a member from breaking promises that it has forgotten.
//
// Raft assumes that a member remembers its votes and the entries that it has acknowledged, and
// a disk cannot show that it is old. So after every start, as in Viewstamped Replication, a member
// takes no part until it has learnt a term and a log position, its bound, that are at least any that it
// has promised. From then on it follows no leader of an earlier term, votes only in later
// terms, and votes for no log that ends before the bound, including its own.
//
// There are two ways to learn them:
//
//   - Every other member answers, at its present address: see witnesses. Whoever got a promise is among them, and has that term or entry.
//   - A leader commits an entry without this member. A majority then had no later term, so no later
//     leader exists, and this one has all that can be committed. A candidate might still hold a forgotten
//     vote, but counts only votes that were all remembered at one moment: see transport.RequestVote.
//
// Neither relies on a clock. The bound may be an entry that only one member has, and then loses: see lowerBound.
type recovery struct {
	*core
	surveyor  *surveyor
	transport *transport

	askedIn  sync.Map    // from a candidate's ID to the last term in which it has asked for a vote since this start
	released atomic.Bool // by the operator, since this start

	mu       sync.Mutex
	known    bool
	position logPosition
	obstacle string // why it is not known
	// committed is the last entry that any member called so before the bound was known.
	committed logPosition
	// The last election in which this member stood, and the others who have voted for it.
	electionTerm uint64
	electors     []raft.Server
}

// firstEntry is the list of members that Init writes.
var firstEntry = logPosition{1, 1}

const releaseAdvice = "see `tessel group release` in docs/signers.md"

func (r *recovery) bound() (_ logPosition, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.position, r.known
}

// noteCommitted returns the latest that it has been given.
func (r *recovery) noteCommitted(entry logPosition) logPosition {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.known {
		r.committed = later(r.committed, entry)
	}
	return later(r.committed, entry)
}

// allows reports whether a candidate with such a log may have this member's vote.
func (r *recovery) allows(candidate logPosition) bool {
	bound, known := r.bound()
	return known && !candidate.before(bound)
}

// addElector returns all who have voted for this member in a term, or nil if it has stood again since.
func (r *recovery) addElector(term uint64, elector raft.Server) []raft.Server {
	r.mu.Lock()
	defer r.mu.Unlock()
	if term < r.electionTerm {
		return nil
	} else if term > r.electionTerm {
		r.electionTerm, r.electors = term, nil
	}
	r.electors = append(r.electors, elector)
	return r.electors
}

func (r *recovery) explain(own report) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !own.Bounded:
		return r.obstacle
	case !own.caughtUp():
		return fmt.Sprintf("it has entry %d of the log, and is catching up to entry %d of term %d; if every member that had that is gone for good, %s",
			own.Last.Index, own.Bound.Index, own.Bound.Term, releaseAdvice)
	case own.Last == logPosition{}:
		return "every member's disk is empty; if this group is new, run `tessel group init` once"
	}
	return ""
}

// recover reports whether the bound is known, by these answers or before.
func (r *recovery) recover(heard answers) bool {
	if _, known := r.bound(); known {
		return true
	}
	members := r.surveyor.roster()
	var term uint64
	var bound logPosition
	var empty []string
	witnesses := r.witnesses(members, heard)
	for _, s := range witnesses {
		theirs, ok := heard.from(s.Member)
		promised := later(theirs.Last, theirs.Bound)
		term, bound = max(term, theirs.Term), later(later(bound, promised), r.noteCommitted(theirs.Committed))
		if ok && s.Voter && promised == (logPosition{}) {
			empty = append(empty, s.Member.Address)
		}
	}
	// The address in the log may be another name of this machine, and then this member has answered there.
	if i := members.index(r.self.ID()); i >= 0 && heard.of(members[i]).Address != r.self.Address {
		return r.keepWaiting(misplaced(r.self, members[i].Member))
	}
	var obstacle string
	switch silent := witnesses.silent(heard); {
	case len(silent) > 0:
		obstacle = fmt.Sprintf("it cannot tell whether its disk is old until it hears %s; if that is gone for good, %s", strings.Join(silent, " and "), releaseAdvice)
	case len(empty) >= members.majority() && firstEntry.before(bound):
		obstacle = fmt.Sprintf("a majority has lost its disks (%s), and may have lost confirmed blocks; %s", strings.Join(empty, " and "), releaseAdvice)
	default:
		return r.setBound(term, bound)
	}
	for _, s := range members {
		if theirs, _ := heard.from(s.Member); theirs.Leads {
			if confirmed, err := r.surveyor.call(r.ctx, s.Member, request{Op: opConfirm}); err == nil {
				r.noteCommitted(confirmed.Report.Committed)
				return r.setBound(confirmed.Report.Term, confirmed.Report.Last)
			}
		}
	}
	return r.keepWaiting(obstacle)
}

func misplaced(machine, member Member) string {
	return fmt.Sprintf("it runs at %s, and the group has it at %s; if it has moved, run `tessel group add %s`, or if no member leads, %s",
		machine.Address, member.Address, machine, releaseAdvice)
}

// keepWaiting notes why the bound is not known, and returns false.
func (r *recovery) keepWaiting(obstacle string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if obstacle != r.obstacle && r.ctx.Err() == nil {
		r.cfg.Log.Warn("this member does not vote yet", "reason", obstacle)
	}
	r.obstacle = obstacle
	return false
}

// witnesses are the machines that may have been promised something. The roster is by logs that may all be old, so they are:
//
//   - its voters;
//   - its other members if the voters are even or too few, since a minority of those could have given one its vote;
//   - those in the settings, unless this log has seen one leave and no disk is empty.
func (r *recovery) witnesses(members roster, heard answers) roster {
	needed := members.voters()
	if len(needed)%2 == 0 || members.checkMajority() != nil {
		needed = members
	}
	emptied := slices.ContainsFunc(needed.answering(heard), func(s seat) bool { return heard.of(s).Last == logPosition{} })
	for _, m := range r.cfg.Members {
		if left := members.index(m.String()) < 0 && r.store.hasSeenVote(m); !left || emptied {
			needed = needed.with(m)
		}
	}
	return needed
}

// silent lists the addresses of those who have not answered.
func (r roster) silent(heard answers) (silent []string) {
	for _, s := range r {
		if _, ok := heard.from(s.Member); !ok {
			silent = append(silent, s.Member.Address)
		}
	}
	return silent
}

// lowerBound ends the wait for an entry that no voter has any more. It was never committed, unless a majority
// has lost its disks. If there is any sign of that, only the operator may end the wait.
func (r *recovery) lowerBound(heard answers) {
	members, empty := r.surveyor.roster(), 0
	var best, committed logPosition
	for _, s := range members.voters() {
		theirs, _ := heard.from(s.Member)
		best, committed = later(best, theirs.Last), later(committed, theirs.Committed)
		if theirs.Last == (logPosition{}) {
			empty++
		}
	}
	if len(r.witnesses(members, heard).silent(heard)) > 0 || empty >= members.majority() || best.before(committed) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if best.before(r.position) {
		r.cfg.Log.Info("no member has the entry that this one waited for", "entry", r.position.Index, "votes_from_entry", best.Index)
		r.position = best
	}
}

// setBound lets the member take part, unless it has stopped. First it moves Raft to the
// term and uses up its vote there, by asking for that on behalf of nobody.
func (r *recovery) setBound(term uint64, bound logPosition) bool {
	if _, known := r.bound(); !known && term > 0 {
		_ = r.transport.spendVote(term, "nobody") // it may have voted already
	}
	if r.ctx.Err() != nil {
		return false
	}
	r.cfg.Log.Info("this member takes part in the group", "term", term, "votes_from_entry", bound.Index)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.known, r.position = true, bound
	if bound.before(r.committed) { // the operator has given that up
		r.committed = logPosition{}
	}
	return true
}
