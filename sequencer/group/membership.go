package group

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// Raft takes its majority among the voters, and the promise is a majority of the group's three or five.
// The two agree because the members change one at a time: while one has no vote, no other may be added,
// moved or removed, and none may be moved while there are four or six.

// maxMembers is a group of five while one of them is being replaced.
const maxMembers = 6

// settledRoster is a leader's roster once its earlier changes have committed, with the members' answers.
func (o *operator) settledRoster(ctx context.Context) (roster, answers, error) {
	heard := o.surveyor.survey(ctx)
	err := o.await(o.raft.Barrier(commitTimeout))
	return o.ownRoster(), heard, err
}

func (o *operator) add(ctx context.Context, text string) error {
	var m Member
	if err := m.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	o.changing.Lock()
	defer o.changing.Unlock()
	members, heard, err := o.settledRoster(ctx)
	switch byKey, byAddress := members.index(m.ID()), members.index(m.Address); {
	case err != nil:
	case byAddress >= 0 && byAddress != byKey:
		err = fmt.Errorf("the member %s has that address; give the new one another port", members[byAddress].Member.ID())
	case byKey < 0 && len(members) >= maxMembers:
		err = fmt.Errorf("the group has %d members already; remove one first", len(members))
	case byKey < 0:
		err = members.checkAllVote()
	case byAddress < 0:
		err = o.vacate(members, byKey, heard)
	}
	if err != nil {
		return err
	}
	id, address := m.server()
	return o.awaitChange(o.raft.AddNonvoter(id, address, 0, commitTimeout)) // a voter stays one
}

// vacate takes the vote from a member that is to move. Its old machine may only be
// cut off, and if the vote moved in one step, the old and the new could each make up a majority.
func (o *operator) vacate(members roster, i int, heard answers) error {
	old, rest := members[i], members.without(i)
	switch _, runs := heard.from(old.Member); {
	case runs:
		return fmt.Errorf("that member still runs at %s; stop it first", old.Member.Address)
	case !old.Voter:
		return nil
	}
	if err := rest.checkCanGoOn(heard); err != nil {
		return err
	}
	if len(members)%2 == 0 {
		return fmt.Errorf("the group has %d members; finish adding or removing before you move one", len(members))
	}
	return o.awaitChange(o.raft.DemoteVoter(raft.ServerID(old.Member.ID()), 0, commitTimeout))
}

func (o *operator) promote(m Member) {
	o.changing.Lock()
	defer o.changing.Unlock()
	if id, address := m.server(); o.ownRoster().index(m.String()) >= 0 {
		change := o.raft.AddVoter(id, address, 0, commitTimeout)
		// Raft sends the change before it counts the new voter, and so can miss its answer. It counts the next.
		o.raft.Barrier(commitTimeout)
		err := o.await(change)
		o.cfg.Log.Info("giving a new member its vote", "member", m, "error", err)
	}
}

func (o *operator) remove(ctx context.Context, name string) error {
	o.changing.Lock()
	defer o.changing.Unlock()
	m, err := o.removable(ctx, name)
	if err != nil {
		return err
	}
	return o.awaitChange(o.raft.RemoveServer(raft.ServerID(m.ID()), 0, commitTimeout))
}

// removable finds a member without which the group can go on.
func (o *operator) removable(ctx context.Context, name string) (Member, error) {
	members, heard, err := o.settledRoster(ctx)
	switch i := members.index(name); {
	case err != nil:
		return Member{}, err
	case i < 0:
		return Member{}, fmt.Errorf("%s is not a member", name)
	case len(members) == 3 && !members[i].Voter: // it may be lost in its move, and a block needs two either way
		return members[i].Member, nil
	case len(members.without(i).voters()) < 3:
		return Member{}, errors.New("a group needs three voters; add the new member first, and wait until it votes")
	case !members[i].Voter:
		return members[i].Member, nil
	default:
		return members[i].Member, members.without(i).checkCanGoOn(heard)
	}
}

func (o *operator) awaitChange(change raft.Future) error {
	if err := o.await(change); err != nil {
		return fmt.Errorf("the change may yet take effect, so read the status, and repeat the command if need be: %w", err)
	}
	return nil
}

func (r roster) without(i int) roster { return slices.Delete(slices.Clone(r), i, i+1) }

func (r roster) checkAllVote() error {
	for _, s := range r {
		if !s.Voter {
			return fmt.Errorf("%s has no vote yet, and members change one at a time; wait until the status shows it as following, or remove it first if it is gone for good", s.Member.Address)
		}
	}
	return nil
}

// checkCanGoOn is for the members that would be left if one lost its vote.
func (r roster) checkCanGoOn(heard answers) error {
	if err := r.checkAllVote(); err != nil {
		return err
	}
	var ready int
	for _, s := range r {
		if theirs, _ := heard.from(s.Member); theirs.caughtUp() {
			ready++
		}
	}
	if ready < r.majority() {
		return fmt.Errorf("only %d of the other %d voters are ready, which is no majority", ready, len(r))
	}
	return nil
}

// checkMajority fails if a majority of the voters is none of the whole group. An earlier release could write such a roster.
func (r roster) checkMajority() error {
	size := 3
	if len(r) >= 5 {
		size = 5
	}
	if r.majority() <= size/2 {
		return fmt.Errorf("only %d of %d members have a vote, so no block is confirmed until another has joined", len(r.voters()), size)
	}
	return nil
}
