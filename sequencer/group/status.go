package group

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tessel-network/tessel/sequencer/journal"
)

// State is what a member is doing.
type State string

// Only Leading and Following members count towards a majority that can elect a leader.
const (
	Leading    State = "leading"
	Following  State = "following"
	Joining    State = "joining"    // it was added, and has no vote yet
	Recovering State = "recovering" // it has started, and has not caught up
	Silent     State = "silent"     // it does not answer
)

// Status is a group as one member sees it.
type Status struct {
	Self    string         `json:"self"`   // that member's ID
	Leader  string         `json:"leader"` // an ID, or empty
	Members []MemberStatus `json:"members"`
	// Format is that of the log. It rises once every member knows a later one, and older programs are then refused.
	Format int `json:"format"`
	// Problem is empty if the group has a leader, three or five members, and all of them vote and could build.
	Problem string `json:"problem"`
	// Unadopted is empty unless finality waits for an operator to adopt some blocks, and then says how. The chain goes on meanwhile.
	Unadopted string `json:"unadopted"`
}

// MemberStatus is what a member says of itself.
type MemberStatus struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	State   State  `json:"state"`
	Reason  string `json:"reason"` // why it is Recovering or Silent, or cannot build
	Term    uint64 `json:"term"`
	Index   uint64 `json:"index"`  // of the last entry in its log
	Height  uint64 `json:"height"` // of its journal's tip
	Voter   bool   `json:"voter"`  // by this member's log, so it is known of one that is Silent too
}

func (g *Group) status(heard answers) Status {
	status, members := Status{Self: g.self.ID(), Format: int(g.links.format.Load())}, g.surveyor.roster()
	var voting int
	var leaderTerm uint64
	var unfit []string
	for _, s := range members {
		theirs, ok := heard.from(s.Member)
		if s.Member.ID() == g.self.ID() {
			theirs, ok = g.report(), true
		}
		m := MemberStatus{s.Member.ID(), s.Member.Address, Following, cmp.Or(theirs.Waiting, theirs.Unfit), theirs.Term, theirs.Last.Index, theirs.Height, s.Voter}
		switch {
		case !ok:
			m.State = Silent
			if elsewhere := heard.elsewhere(s.Member); len(elsewhere) > 0 {
				m.Reason = misplaced(elsewhere[0], s.Member)
			} else if err := heard[s.Member.String()].err; err != nil {
				m.Reason = err.Error()
			}
		case !s.Voter:
			m.State = Joining
		case theirs.Waiting != "":
			m.State = Recovering
		case theirs.Leads:
			m.State = Leading
			if theirs.Term > leaderTerm {
				status.Leader, leaderTerm = m.ID, theirs.Term
			}
			fallthrough
		default:
			voting++
		}
		if theirs.Unfit != "" {
			unfit = append(unfit, m.Address)
		}
		status.Members = append(status.Members, m)
	}
	// In an earlier format nothing is settled. A block whose file this member has lost is no other signer's.
	if tip := g.Journal().State().Base; tip != nil && status.Format >= journal.DecisionsFormat && g.holdings.check() == nil {
		if err := g.Journal().CheckSigned(tip.Ref(), heard.finalized()); err != nil {
			status.Unadopted = err.Error()
		}
	}
	switch {
	case members.index(status.Self) < 0:
		status.Problem = "this member is not in the group"
	case voting < members.majority():
		status.Problem = fmt.Sprintf("this member hears of %d that vote, and a block needs %d", voting, members.majority())
	case members.checkMajority() != nil:
		status.Problem = members.checkMajority().Error()
	case status.Leader == "":
		status.Problem = "no member leads"
	case status.Leader != status.Self && !g.follows():
		status.Problem = "the leader does not reach this member"
	case voting < len(members):
		status.Problem = fmt.Sprintf("only %d of %d members vote", voting, len(members))
	case len(unfit) > 0:
		status.Problem = strings.Join(unfit, " and ") + " cannot build"
	case len(members)%2 == 0:
		status.Problem = fmt.Sprintf("%d members survive no more failures than %d; finish adding or removing", len(members), len(members)-1)
	}
	return status
}
