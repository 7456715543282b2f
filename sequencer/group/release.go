package group

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// termGap puts a release's term beyond those that elections can reach while it runs.
const termGap = 1000

// release rests on the operator's word that every machine that does not answer stays off.
// Each of its steps leaves a state from which it can be repeated.
func (o *operator) release(ctx context.Context) error {
	members, heard := o.surveyor.surveyLatest(ctx)
	amended := false
	if !slices.ContainsFunc(members, func(s seat) bool { return heard.of(s).Leads }) {
		wanted, err := members.withoutSpare(heard, o.cfg.Members).reseated(heard)
		if err == nil {
			amended, err = o.amend(ctx, wanted, heard)
		}
		if err != nil {
			return err
		}
	}
	if amended {
		members, heard = o.surveyor.surveyLatest(ctx)
	}
	waiting := slices.DeleteFunc(members.answering(heard), func(s seat) bool { return heard.of(s).caughtUp() && !amended })
	if len(waiting) == 0 {
		return errors.New("no member that answers is waiting")
	} else if err := members.checkAnswering(heard); err != nil { // one that has missed this survey would not be released
		return err
	}
	_, err := o.askAll(ctx, waiting, request{Op: opTrust})
	return err
}

// askAll returns the members' reports, in their order.
func (o *operator) askAll(ctx context.Context, members roster, r request) ([]report, error) {
	reports := make([]report, len(members))
	var asking errgroup.Group
	for i, s := range members {
		asking.Go(func() error {
			got, err := o.surveyor.call(ctx, s.Member, r)
			if reports[i] = got.Report; err != nil {
				return fmt.Errorf("%s was not released, though others may have been, so repeat the command: %w", s.Member.Address, err)
			}
			return nil
		})
	}
	return reports, asking.Wait()
}

// withoutSpare drops one silent member from four or six voters of whom just half answer. Those are a majority of the group's
// three or five, and one of them was in every majority of these voters. It prefers one that is not in a list.
func (r roster) withoutSpare(heard answers, listed []Member) roster {
	silent := slices.DeleteFunc(slices.Clone(r), func(s seat) bool {
		_, answers := heard.from(s.Member)
		return answers || len(heard.elsewhere(s.Member)) > 0
	})
	if len(r) < 4 || 2*len(silent) != len(r) || r.checkAllVote() != nil {
		return r
	}
	list := rosterOf(configurationOf(listed))
	spare := max(0, slices.IndexFunc(silent, func(s seat) bool { return list.index(s.Member.ID()) < 0 }))
	return r.without(r.index(silent[spare].Member.ID()))
}

// reseated gives each member that runs a vote, at the address where it runs. It fails unless those are a majority.
// One that is still catching up gets none if the others can do without it, since every block might wait for it.
func (r roster) reseated(heard answers) (roster, error) {
	wanted := slices.Clone(r)
	for i, s := range r {
		_, answers := heard.from(s.Member)
		switch elsewhere := heard.elsewhere(s.Member); {
		case answers:
			wanted[i].Voter = true
		case len(elsewhere) == 1:
			wanted[i] = seat{elsewhere[0], true}
		case len(elsewhere) > 1:
			return nil, fmt.Errorf("%s and %s have the same key; stop one of them", elsewhere[0].Address, elsewhere[1].Address)
		}
	}
	ready := slices.Clone(wanted)
	for i, s := range r {
		if theirs, answers := heard.from(s.Member); answers && !s.Voter && r.hasVoterAheadOf(theirs, heard) {
			ready[i].Voter = false
		}
	}
	if ready.checkAnswering(heard) == nil && ready.checkMajority() == nil {
		return ready, nil
	}
	return wanted, wanted.checkAnswering(heard)
}

// hasVoterAheadOf compares both logs and journals, so that chooseHolder cannot choose the member that is behind.
func (r roster) hasVoterAheadOf(theirs report, heard answers) bool {
	return slices.ContainsFunc(r.voters(), func(s seat) bool {
		return theirs.Last.before(heard.of(s).Last) && theirs.Entries < heard.of(s).Entries
	})
}

func (r roster) checkAnswering(heard answers) error {
	if count := len(r.voters().answering(heard)); count < max(r.majority(), (len(r)+1)/2) {
		return fmt.Errorf("only %d of %d members answer, and a release needs a majority; start the others, on empty disks if need be; "+
			"if they run, their logs may be from before this member joined, so give the command to one of them", count, len(r))
	}
	return nil
}

// amend writes a decree if the members that answer could not go on from the best of their logs: because
// all are empty, because it has another roster than is wanted, or because it ends before one of their journals.
func (o *operator) amend(ctx context.Context, wanted roster, heard answers) (amended bool, _ error) {
	present := wanted.answering(heard)
	var reports []report
	// The date outranks the terms on a missing member's disk, which those that are present may have forgotten.
	term := uint64(max(time.Now().Unix(), 0))
	for _, s := range present {
		reports, term = append(reports, heard.of(s)), max(term, heard.of(s).Term)
	}
	holder, fromJournal := o.chooseHolder(ctx, present, reports)
	if reports[holder].Last == (logPosition{}) {
		if err := present.checkSameList(wanted, heard); err != nil {
			return false, err
		}
	} else if !fromJournal && reflect.DeepEqual(wanted, reports[holder].Roster) {
		return false, nil
	}
	d := decree{Term: term + termGap, Roster: wanted}
	reports, err := o.askAll(ctx, present, request{Op: opFence, Member: rand.Text(), Decree: d})
	if err != nil {
		return false, err
	}
	holder, d.FromJournal = o.chooseHolder(ctx, present, reports)
	_, err = o.askAll(ctx, present[holder:holder+1], request{Op: opDecree, Decree: d})
	return true, err
}

// chooseHolder finds the best log, or else the longest journal if that log does not lead to its end.
// A journal has only committed entries, and is ahead of its log after a transfer that was cut, or after damage.
func (o *operator) chooseHolder(ctx context.Context, present roster, reports []report) (holder int, fromJournal bool) {
	var longest int
	for i, r := range reports {
		if reports[holder].Last.before(r.Last) {
			holder = i
		}
		if reports[longest].Entries < r.Entries {
			longest = i
		}
	}
	if got, _ := o.surveyor.call(ctx, present[holder].Member, request{Op: opReach, End: reports[longest].end()}); got.FallsShort {
		return longest, true
	}
	return holder, false
}

// trust takes the best log among the voters that answer as the bound.
func (o *operator) trust(ctx context.Context) error {
	members, heard := o.surveyor.surveyLatest(ctx)
	if err := members.checkAnswering(heard); err != nil {
		return err
	}
	var term uint64
	var bound logPosition
	for _, s := range members.voters() {
		term, bound = max(term, heard.of(s).Term), later(bound, heard.of(s).Last)
	}
	if bound == (logPosition{}) {
		return errors.New("every member that it hears has an empty disk")
	}
	o.cfg.Log.Warn("the operator has released this member")
	o.surveyor.followFormat(members.answering(heard), heard)
	o.recovery.released.Store(true)
	o.recovery.setBound(term, bound)
	return o.Err()
}
