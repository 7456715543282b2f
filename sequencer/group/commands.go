package group

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// maxMembers is a group of five while one of them is being replaced.
const maxMembers = 6

func (g *Group) found(ctx context.Context) error {
	heard, founders := g.survey(ctx), configurationOf(g.cfg.Members)
	for _, m := range g.cfg.Members {
		if theirs, _ := heard.from(m); later(theirs.Last, theirs.Bound) != (logPosition{}) || theirs.Entries > 0 {
			return fmt.Errorf("the group exists already: %s has been part of it", m.Address)
		}
	}
	for _, m := range g.cfg.Members {
		if theirs, ok := heard.from(m); !ok {
			return fmt.Errorf("every member must run, and %s does not answer: %w", m.Address, heard[m.ID()].err)
		} else if !reflect.DeepEqual(theirs.Roster, rosterOf(founders)) {
			return fmt.Errorf("%s has another list of members", m.Address)
		}
	}
	return g.await(g.raft.BootstrapCluster(founders))
}

func (g *Group) release(ctx context.Context) error {
	heard, err := g.survey(ctx), errors.New("no member that answers is waiting")
	for _, s := range g.roster() {
		if theirs, ok := heard.from(s.Member); !ok || theirs.caughtUp() {
			continue
		}
		if s.Member.ID() == g.self.ID() {
			err = g.trust(heard)
		} else {
			_, err = g.call(ctx, s.Member, request{Op: opTrust})
		}
		if err != nil {
			return fmt.Errorf("%s was not released: %w", s.Member.Address, err)
		}
	}
	return err
}

// trust takes the best log among those that have answered as the bound.
func (g *Group) trust(heard answers) error {
	members := g.roster()
	var term uint64
	var answering int
	for _, s := range members.voters() {
		if theirs, ok := heard.from(s.Member); ok {
			term, answering = max(term, theirs.Term), answering+1
		}
	}
	bound := heard.newest().Last
	switch {
	case answering < members.majority():
		return fmt.Errorf("it hears only %d of %d voters, and needs a majority; start the others, on empty disks if need be", answering, len(members.voters()))
	case bound == logPosition{}:
		return errors.New("every member that answers has an empty disk")
	}
	g.cfg.Log.Warn("the operator has released this member")
	g.setBound(term, bound)
	return g.Err()
}

// atLeader carries out a command here or at the leader, for whose election it waits a little.
func (g *Group) atLeader(ctx context.Context, r request) error {
	leader, err := g.awaitLeader(ctx)
	switch {
	case err != nil:
		return err
	case leader.ID() != g.self.ID() && r.Forwarded:
		return errors.New("the lead has just changed; try again")
	case leader.ID() != g.self.ID():
		r.Forwarded = true
		_, err := g.call(ctx, leader, r)
		return err
	case r.Op == opAdd:
		return g.add(ctx, r.Member)
	case r.Op == opHandover:
		return g.handover(ctx, r.Member)
	case roster{{Member: leader}}.index(r.Member) < 0:
		return g.remove(ctx, r.Member)
	}
	if _, err := g.removable(ctx, r.Member); err != nil {
		return err
	}
	if err := g.handover(ctx, ""); err != nil {
		return err
	}
	r.Forwarded = false
	return g.atLeader(ctx, r)
}

func (g *Group) awaitLeader(ctx context.Context) (Member, error) {
	for began := time.Now(); ; {
		_, id := g.raft.LeaderWithID()
		members := g.roster()
		if i := members.index(string(id)); i >= 0 {
			return members[i].Member, nil
		}
		if ctx.Err() != nil || time.Since(began) > 10*g.cfg.Timeout || !g.pause(retryPause/10) {
			return Member{}, errors.New("this member knows of no leader; `tessel group status` says why")
		}
	}
}

// handover also checks who has taken the lead.
func (g *Group) handover(ctx context.Context, name string) error {
	if err := g.passLead(ctx, name, true); err != nil {
		return err
	}
	leader, err := g.awaitLeader(ctx)
	if err == nil && (roster{{Member: leader}}).index(name) < 0 && (name != "" || leader.ID() == g.self.ID()) {
		return fmt.Errorf("%s has won the election instead", leader.Address)
	}
	return err
}

func (g *Group) add(ctx context.Context, text string) error {
	var m Member
	if err := m.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	g.changing.Lock()
	defer g.changing.Unlock()
	members := g.ownRoster()
	switch byKey, byAddress := members.index(m.ID()), members.index(m.Address); {
	case byAddress >= 0 && byAddress != byKey:
		return fmt.Errorf("the member %s has that address; give the new one another port", members[byAddress].Member.ID())
	case byKey < 0 && len(members) >= maxMembers:
		return fmt.Errorf("the group has %d members already; remove one first", len(members))
	case byKey >= 0 && byAddress < 0:
		if _, runs := g.survey(ctx).from(m); runs {
			return fmt.Errorf("that member still runs at %s; stop it first", members[byKey].Member.Address)
		}
		// It may only be cut off. In one step, the old machine and the new could each make up a majority.
		if err := g.await(g.raft.RemoveServer(raft.ServerID(m.ID()), 0, commitTimeout)); err != nil {
			return err
		}
	}
	id, address := m.server()
	return g.await(g.raft.AddNonvoter(id, address, 0, commitTimeout)) // a voter stays one
}

func (g *Group) promote(m Member) {
	g.changing.Lock()
	defer g.changing.Unlock()
	if id, address := m.server(); g.ownRoster().index(m.String()) >= 0 {
		change := g.raft.AddVoter(id, address, 0, commitTimeout)
		// Raft sends the change before it counts the new voter, and so can miss its answer. It counts the next.
		g.raft.Barrier(commitTimeout)
		err := g.await(change)
		g.cfg.Log.Info("giving a new member its vote", "member", m, "error", err)
	}
}

func (g *Group) remove(ctx context.Context, name string) error {
	g.changing.Lock()
	defer g.changing.Unlock()
	m, err := g.removable(ctx, name)
	if err != nil {
		return err
	}
	return g.await(g.raft.RemoveServer(raft.ServerID(m.ID()), 0, commitTimeout))
}

// removable finds a member without which the group can go on.
func (g *Group) removable(ctx context.Context, name string) (Member, error) {
	heard, members := g.survey(ctx), g.ownRoster()
	i := members.index(name)
	if i < 0 {
		return Member{}, fmt.Errorf("%s is not a member", name)
	}
	m, ready := members[i].Member, 0
	rest := slices.Delete(members, i, i+1).voters()
	for _, s := range rest {
		if theirs, _ := heard.from(s.Member); theirs.caughtUp() {
			ready++
		}
	}
	switch {
	case len(rest) < 3:
		return m, errors.New("a group needs three voters; add the new member first, and wait until it votes")
	case ready < rest.majority():
		return m, fmt.Errorf("only %d of the other %d voters are ready, which is no majority", ready, len(rest))
	}
	return m, nil
}
