package group

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/unixsock"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// Control is the operator's commands. They may be given to any member.
// A member is named by its ID or by its address.
type Control struct {
	send func(context.Context, request) (response, error)
}

func socketPath(dir string) string { return filepath.Join(dir, "group.sock") }

// At controls the member that runs in a directory, from another process of the same user.
// A lone signer answers in its Journal directory, to journal.Commands only.
func At(dir string) Control {
	return Control{func(ctx context.Context, r request) (response, error) {
		conn, err := unixsock.Dial(ctx, socketPath(dir))
		if err != nil {
			return response{}, rejection{fmt.Errorf("no member of a group answers in %s, nor a lone signer: %w", dir, err)}
		}
		return exchange(ctx, conn, r)
	}}
}

func (c Control) do(ctx context.Context, op, member string) error {
	_, err := c.send(ctx, request{Op: op, Member: member})
	return err
}

// Status asks every member how it is, which takes 2 s if one is silent.
func (c Control) Status(ctx context.Context) (Status, error) {
	reply, err := c.send(ctx, request{Op: opStatus})
	return reply.Status, err
}

// Init starts a new group. It fails unless all its members run, with the same list of members and empty disks.
//
// Do not call it at every start. Members that were replaced and then wiped would found a second group.
func (c Control) Init(ctx context.Context) error { return c.do(ctx, opInit, "") }

// Handover passes the lead to a member, or to the next if the name is empty.
func (c Control) Handover(ctx context.Context, name string) error { return c.do(ctx, opHandover, name) }

// Add admits a member, or changes the address of one that is stopped. It gets its vote by itself, once it has caught up.
func (c Control) Add(ctx context.Context, m Member) error { return c.do(ctx, opAdd, m.String()) }

// Remove expels a member. To replace one, add the new one first.
func (c Control) Remove(ctx context.Context, name string) error { return c.do(ctx, opRemove, name) }

// Release has the members that answer stop waiting for those that do not, and trust their own disks.
// A confirmed block is lost if none of those disks has it.
func (c Control) Release(ctx context.Context) error { return c.do(ctx, opRelease, "") }

// Settle implements journal.Commands.
func (c Control) Settle(ctx context.Context, block chain.Ref) error {
	return c.decide(ctx, request{Op: opSettle, Block: block})
}

// Adopt implements journal.Commands.
func (c Control) Adopt(ctx context.Context, block chain.Ref) error {
	return c.decide(ctx, request{Op: opSettle, Block: block, Force: true})
}

// Overrule implements journal.Commands.
func (c Control) Overrule(ctx context.Context, block chain.Hash) error {
	return c.decide(ctx, request{Op: opOverrule, Block: chain.Ref{Hash: block}})
}

// SubmitRules implements journal.Commands.
func (c Control) SubmitRules(ctx context.Context, r *chain.Record, force bool) error {
	return c.decide(ctx, request{Op: opRules, Record: r, Force: force})
}

func (c Control) decide(ctx context.Context, r request) error {
	_, err := c.send(ctx, r)
	if err != nil && !errors.Is(err, journal.ErrRejected) && !errors.Is(err, journal.ErrUnknown) {
		return fmt.Errorf("%w, so repeat the command: %w", journal.ErrUnknown, err)
	}
	return err
}
