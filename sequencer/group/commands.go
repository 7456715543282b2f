package group

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/sequencer/journal"
)

// operator carries out the commands of Control.
type operator struct {
	*core
	surveyor   *surveyor
	recovery   *recovery
	succession *succession
	transport  *transport

	commands atomic.Pointer[journal.Commands] // of its sequencer
	changing sync.Mutex                       // is held while the members are changed
}

func (o *operator) found(ctx context.Context) error {
	heard, founders := o.surveyor.survey(ctx), rosterOf(configurationOf(o.cfg.Members))
	for _, s := range founders {
		if theirs := heard.of(s); later(theirs.Last, theirs.Bound) != (logPosition{}) || theirs.Entries > 0 {
			return fmt.Errorf("the group exists already: %s has been part of it", s.Member.Address)
		}
	}
	if err := founders.checkSameList(founders, heard); err != nil {
		return err
	}
	// Raft's own BootstrapCluster saves a term first, and refuses for ever if a crash leaves only that.
	return o.appendRoster(max(o.raft.CurrentTerm(), firstEntry.Term), logPosition{}, firstEntry, founders)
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
func (o *operator) atLeader(ctx context.Context, r request) error {
	leader, err := o.awaitLeader(ctx)
	switch {
	case err != nil:
		return rejection{err}
	case leader.ID() != o.self.ID() && r.Forwarded:
		return rejection{errors.New("the lead has just changed; try again")}
	case leader.ID() != o.self.ID():
		r.Forwarded = true
		_, err := o.surveyor.call(ctx, leader, r)
		return err
	case r.Op == opSettle, r.Op == opOverrule, r.Op == opRules:
		return obey(ctx, *o.commands.Load(), r)
	case r.Op == opAdd:
		return o.add(ctx, r.Member)
	case r.Op == opHandover:
		return o.handover(ctx, r.Member)
	case roster{{Member: leader}}.index(r.Member) < 0:
		return o.remove(ctx, r.Member)
	}
	if _, err := o.removable(ctx, r.Member); err != nil {
		return err
	}
	if err := o.handover(ctx, ""); err != nil {
		return err
	}
	r.Forwarded = false
	return o.atLeader(ctx, r)
}

func (o *operator) awaitLeader(ctx context.Context) (Member, error) {
	for began := time.Now(); ; {
		_, id := o.raft.LeaderWithID()
		members := o.surveyor.roster()
		if i := members.index(string(id)); i >= 0 {
			return members[i].Member, nil
		}
		if ctx.Err() != nil || time.Since(began) > 10*o.cfg.Timeout || !o.pause(retryPause/10) {
			return Member{}, errors.New("this member knows of no leader; `tessel group status` says why")
		}
	}
}

// handover also checks who has taken the lead.
func (o *operator) handover(ctx context.Context, name string) error {
	if err := o.succession.passLead(ctx, name, true); err != nil {
		return err
	}
	leader, err := o.awaitLeader(ctx)
	if err == nil && (roster{{Member: leader}}).index(name) < 0 && (name != "" || leader.ID() == o.self.ID()) {
		return fmt.Errorf("%s has won the election instead", leader.Address)
	}
	return err
}
