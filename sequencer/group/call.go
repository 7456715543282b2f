package group

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// A call is one request and one response, in JSON, on a connection of their own. Members
// call each other over TLS, and an operator calls a member over its Unix socket.
const (
	opReport  = "report"
	opConfirm = "confirm" // a report, once the leader has committed an entry
	opTrust   = "trust"   // one member's part of opRelease
	opReach   = "reach"   // whether a member's log falls short of a journal's end
	opFence   = "fence"   // a report, once the member has given its vote to a release
	opDecree  = "decree"
	opProbe   = "probe" // fails unless a parcel has come

	opStatus   = "status"
	opInit     = "init"
	opRelease  = "release"
	opHandover = "handover"
	opAdd      = "add"
	opRemove   = "remove"
	opSettle   = "settle"
	opOverrule = "overrule"
	opRules    = "rules"

	unknownCommand = "this member does not know the command"

	maxCallBytes = 64 << 10
	callTimeout  = 30 * time.Second
	// callRoundTrips are for TCP, for TLS and for the request.
	callRoundTrips = 3
)

type request struct {
	Op        string
	Member    string
	Parcel    parcelID          `json:",omitzero"`
	Forwarded bool              // to the leader, by another member
	From      *Member           `json:",omitzero"` // the caller, by its own settings
	Bounded   bool              `json:",omitzero"` // the caller knows its bound; see learner
	Keys      []chain.Sequencer `json:",omitzero"` // the caller's
	Record    *chain.Record     `json:",omitzero"`
	Force     bool              `json:",omitzero"`
	Decree    decree            `json:",omitzero"`
	End       journal.Position  `json:",omitzero"`
	Block     chain.Ref         `json:",omitzero"`
	Chosen    choice            `json:",omitzero"` // by an operator, of the member that is called
	Format    int               `json:",omitzero"` // the caller's, which the member takes first
}

type response struct {
	Error    string
	Rejected bool          `json:",omitzero"` // the error is a journal.ErrRejected
	Report   report        `json:",omitzero"`
	Status   Status        `json:",omitzero"`
	Waited   time.Duration `json:",omitzero"` // for a probe

	FallsShort   bool   `json:",omitzero"`
	Introduction []byte `json:",omitzero"` // of the caller

	from netip.AddrPort // where the call was answered
	trip time.Duration  // from the request to this
}

// rejection is an error after which nothing has changed.
type rejection struct{ error }

func (r rejection) Unwrap() []error { return []error{r.error, journal.ErrRejected} }

func (v *surveyor) call(ctx context.Context, to Member, r request) (response, error) {
	if to.String() == v.self.String() {
		return v.handle(ctx, r)
	}
	limit := callTimeout
	switch r.Op {
	case opReport:
		limit = dialTimeout
	case opConfirm:
		limit = commitTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	conn, err := v.links.calls.dial(ctx, to)
	if err != nil {
		return response{}, err
	}
	r.From, r.Keys, r.Format = &v.self, lastKeys(v.cfg.Genesis.Sequencers), int(v.links.format.Load())
	_, r.Bounded = v.recovery.bound()
	asked := time.Now()
	got, err := exchange(ctx, conn, r)
	if err == nil {
		got.trip = time.Since(asked)
	}
	if err == nil && (r.Op == opReport || r.Op == opConfirm) && len(got.Report.Standing.Sequencers) == 0 {
		return response{}, errTooOld
	}
	got.from = conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	return got, err
}

// exchange closes the connection.
func exchange(ctx context.Context, conn net.Conn, r request) (got response, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	if err = json.NewEncoder(conn).Encode(r); err == nil {
		err = json.NewDecoder(io.LimitReader(conn, maxCallBytes)).Decode(&got)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return response{}, fmt.Errorf("no answer: %w", ctx.Err())
	case err != nil:
		return response{}, err
	case got.Rejected:
		return response{}, rejection{errors.New(got.Error)}
	case got.Error != "":
		return response{}, errors.New(got.Error)
	}
	return got, nil
}

// answerer serves one call on each connection, until ctx ends.
func answerer(ctx context.Context, handle func(context.Context, request) (response, error)) func(net.Conn) {
	return func(conn net.Conn) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		context.AfterFunc(ctx, func() { conn.Close() })
		var r request
		var reply response
		err := json.NewDecoder(io.LimitReader(conn, maxCallBytes)).Decode(&r)
		if err == nil {
			reply, err = handle(ctx, r)
		}
		if err != nil {
			reply = response{Error: err.Error(), Rejected: errors.Is(err, journal.ErrRejected)}
		}
		_ = json.NewEncoder(conn).Encode(reply) // the caller may have gone
	}
}

func (g *Group) handle(ctx context.Context, r request) (reply response, err error) {
	if err := cmp.Or(g.Err(), g.raiseFormat(r.Format)); err != nil {
		return reply, err
	}
	if r.From != nil {
		if g.fitness.learnKeys(*r.From, r.Keys); !r.Bounded {
			g.learner.noteStarting(*r.From)
		}
	}
	if r.Chosen != (choice{}) {
		g.ranking.choose(r.Chosen)
	}
	switch r.Op {
	case opConfirm:
		err = g.await(g.raft.Barrier(commitTimeout))
		reply.Report = g.report()
	case opReport:
		if reply.Report = g.report(); r.From != nil {
			g.surveyor.callers.note(*r.From)
			reply.Introduction = g.surveyor.introduce(*r.From, reply.Report)
		}
	case opReach:
		reply.FallsShort = g.operator.fallsShort(r.End)
	case opFence:
		reply.Report, err = g.operator.fence(r.Decree.Term, r.Member)
	case opDecree:
		err = g.operator.enact(r.Decree)
	case opProbe:
		began := time.Now()
		_, err = g.inbox.take(r.Member, r.Parcel)
		reply.Waited = time.Since(began)
	case opStatus:
		reply.Status = g.status(g.surveyor.survey(ctx))
	case opInit:
		err = g.operator.found(ctx)
	case opRelease:
		err = g.operator.release(ctx)
	case opTrust:
		err = g.operator.trust(ctx)
	case opSettle:
		if err = g.CheckFormat(journal.DecisionsFormat); err == nil && r.Force { // since an older leader would not say why
			err = g.operator.endStop(ctx, r)
		} else if err == nil {
			err = g.operator.atLeader(ctx, r)
		}
	case opRules:
		if err = g.CheckFormat(journal.RulesFormat); err == nil {
			err = g.operator.atLeader(ctx, r)
		}
	case opOverrule:
		err = g.operator.endStop(ctx, r)
	case opHandover, opAdd, opRemove:
		err = g.operator.atLeader(ctx, r)
	default:
		err = fmt.Errorf("%s %q", unknownCommand, r.Op)
	}
	return reply, err
}
