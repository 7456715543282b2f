package devseq

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// forwardTimeout is for a leader to be found, and to answer.
const forwardTimeout = time.Minute

// askPeriod is how long members have to answer when all are asked.
const askPeriod = 500 * time.Millisecond

// Methods are the dev_ methods of a member, for its own node to serve. A standby refuses them as not live.
func (m *Member) Methods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"dev_put":    jsonrpc.Typed(m.put),
		"dev_reorg":  jsonrpc.Typed(m.reorg),
		"dev_pause":  jsonrpc.Typed(func(ctx context.Context, _ jsonrpc.None) (any, error) { return m.pause(ctx, true) }),
		"dev_resume": jsonrpc.Typed(func(ctx context.Context, _ jsonrpc.None) (any, error) { return m.pause(ctx, false) }),
		"dev_leads": jsonrpc.Typed(func(context.Context, jsonrpc.None) (bool, error) {
			lead, _ := m.group.Lead()
			return lead.Mine, nil
		}),
	}
}

// Forwarded are dev_ methods that go to the leader of a group. Members is nil until all of them listen.
func Forwarded(members *atomic.Pointer[[]*client.Client]) jsonrpc.Methods {
	return jsonrpc.Methods{
		"dev_put":    forward(members, "dev_put", false),
		"dev_reorg":  forward(members, "dev_reorg", false),
		"dev_pause":  forward(members, "dev_pause", true),
		"dev_resume": forward(members, "dev_resume", true),
	}
}

// forward repeats a call only if it is known to have had no effect.
func forward(members *atomic.Pointer[[]*client.Client], method string, toAll bool) jsonrpc.Method {
	return jsonrpc.Typed(func(ctx context.Context, params map[string]jsontext.Value) (any, error) {
		all := members.Load()
		if all == nil {
			return nil, api.ErrNotLive.With("the signers are starting")
		}
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		if toAll {
			firstOf(ctx, *all, func(ctx context.Context, c *client.Client) bool {
				_ = c.Call(ctx, method, params, nil) // the leader is asked again
				return false
			})
		}
		for ; ctx.Err() == nil; time.Sleep(askPeriod / 10) {
			leader := leaderOf(ctx, *all)
			if leader == nil {
				continue
			}
			var result jsontext.Value
			waiting, giveUp := context.WithCancelCause(ctx)
			go func() {
				awaitReplacement(waiting, *all, leader)
				giveUp(errors.New("it is silent, and another leads"))
			}()
			err := leader.Call(waiting, method, params, &result)
			giveUp(nil)
			if errors.Is(err, api.ErrNotLive) || errors.Is(err, syscall.ECONNREFUSED) {
				continue
			}
			if _, answered := errors.AsType[*api.Error](err); err != nil && !answered {
				err = api.ErrOutcomeUnknown.With("the leader has not answered, so the call may or may not take effect: %v", err)
			}
			return result, err
		}
		return nil, api.ErrNotLive.With("no signer leads the group")
	})
}

// leaderOf is nil if no member says that it leads.
func leaderOf(ctx context.Context, members []*client.Client) *client.Client {
	return firstOf(ctx, members, func(ctx context.Context, c *client.Client) (leads bool) {
		return c.Call(ctx, "dev_leads", nil, &leads) == nil && leads
	})
}

// awaitReplacement returns once a leader is silent and another member leads, or ctx ends.
// One that still answers can say what became of a call, so it is waited for.
func awaitReplacement(ctx context.Context, members []*client.Client, leader *client.Client) {
	answers := func(ctx context.Context, c *client.Client) bool { return c.Call(ctx, "dev_leads", nil, nil) == nil }
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(askPeriod):
		}
		if now := leaderOf(ctx, members); now != nil && now != leader && firstOf(ctx, []*client.Client{leader}, answers) == nil {
			return
		}
	}
}

// firstOf asks all members at once, and returns the first that says yes within askPeriod, or nil.
func firstOf(ctx context.Context, members []*client.Client, ask func(context.Context, *client.Client) bool) *client.Client {
	ctx, cancel := context.WithTimeout(ctx, askPeriod)
	defer cancel()
	answers := make(chan *client.Client, len(members))
	for _, c := range members {
		go func() {
			if !ask(ctx, c) {
				c = nil
			}
			answers <- c
		}()
	}
	for range members {
		if c := <-answers; c != nil {
			return c
		}
	}
	return nil
}
