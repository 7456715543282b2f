package group

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"
)

func (g *Group) found(ctx context.Context) error {
	heard, founders := g.survey(ctx), rosterOf(configurationOf(g.cfg.Members))
	for _, s := range founders {
		if theirs := heard.of(s); later(theirs.Last, theirs.Bound) != (logPosition{}) || theirs.Entries > 0 {
			return fmt.Errorf("the group exists already: %s has been part of it", s.Member.Address)
		}
	}
	if err := founders.checkSameList(founders, heard); err != nil {
		return err
	}
	// Raft's own BootstrapCluster saves a term first, and refuses for ever if a crash leaves only that.
	return g.appendRoster(max(g.raft.CurrentTerm(), firstEntry.Term), logPosition{}, firstEntry, founders)
}

// checkSameList fails unless these members all answer, and have a list.
func (r roster) checkSameList(list roster, heard answers) error {
	for _, s := range r {
		if theirs, ok := heard.from(s.Member); !ok {
			return fmt.Errorf("every member must run, and %s does not answer: %w", s.Member.Address, heard[s.Member.String()].err)
		} else if !reflect.DeepEqual(theirs.Roster, list) {
			return fmt.Errorf("%s has another list of members", s.Member.Address)
		}
	}
	return nil
}

// atLeader carries out a command here or at the leader, for whose election it waits a little.
func (g *Group) atLeader(ctx context.Context, r request) error {
	leader, err := g.awaitLeader(ctx)
	switch {
	case err != nil:
		return rejection{err}
	case leader.ID() != g.self.ID() && r.Forwarded:
		return rejection{errors.New("the lead has just changed; try again")}
	case leader.ID() != g.self.ID():
		r.Forwarded = true
		_, err := g.call(ctx, leader, r)
		return err
	case r.Op == opSettle, r.Op == opOverrule, r.Op == opRules:
		return obey(ctx, *g.commands.Load(), r)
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
