package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// Rewind is an event that a Follower makes itself, when it resumes on a node that is
// on another branch. The reader must take back every block above the event's Height.
// No node can supply the old values then, so the event has no Changes.
// A stale node that has never seen the reader's newest block is passed over instead.
const Rewind api.ChangeType = "rewind"

const (
	// DefaultSilence is five missed blocks of the reference chain.
	DefaultSilence = 10 * time.Second
	// maxDoublings bounds how the silence grows that is allowed amid an event.
	maxDoublings = 5

	// The pause between attempts doubles from the first of these to the second.
	firstPause   = 20 * time.Millisecond
	longestPause = time.Second
	// moreRefusals must come in a row beyond one for each node, since a balancer may pick the same few for a while.
	moreRefusals = 20
	// denseBlocks of the newest are all named when resuming, and then ever fewer.
	denseBlocks = 16
	// mostDenseBlocks are, once a node has found none of those. Nodes take a list of 4,096.
	mostDenseBlocks = 4000
)

var errSilent = fmt.Errorf("the node has gone silent: %w", context.DeadlineExceeded)

// Follower follows the changes of a chain through failures of nodes, connections and
// load balancers, without missing or repeating a block. Set its fields, and then call
// Next from one goroutine. It believes what the nodes say.
type Follower struct {
	// Nodes are tried in turn. One load balancer will do.
	Nodes  []*Client
	Filter api.Filter
	// Applied is the blocks that the reader has applied, oldest first. It must start with
	// a final one, such as the genesis block or the last event's Finalized. Next keeps
	// it up to date, and tells each node which block is final.
	Applied []chain.Ref
	// Silence is how long a node may say nothing before another is tried, which costs
	// only a reconnection. Next gives up once every node has said that the blocks are no
	// longer retained, and none has said anything else for that long, in over twenty tries. A node
	// that is only behind does not count. Zero is DefaultSilence.
	Silence time.Duration
	// Retrying, if set, hears of each failure that Next will try to get past.
	Retrying func(error)

	stream  *Subscription[api.ChangeEvent]
	pending *api.ChangeEvent // which follows a Rewind
	turn    int
	refused bool // by a node that found none of the blocks named, since the last event
	// shortTurns is how many more refusals of the short list must come even so, as a link may be too slow for the long list.
	shortTurns int
	// brokenOff counts the times that the next event has fallen silent half-way. Each doubles the silence
	// that is allowed amid it, as it starts anew, and a slow link may pause in every try.
	brokenOff int
}

// Next waits for the next api.Apply, api.Undo or Rewind. It fails only if ctx ends, the
// filter is invalid, or every node lacks the blocks after Applied (api.ErrPruned) or is too old
// for the call (api.ErrInvalidParams).
func (f *Follower) Next(ctx context.Context) (api.ChangeEvent, error) {
	if len(f.Nodes) == 0 || len(f.Applied) == 0 {
		return api.ChangeEvent{}, errors.New("a Follower needs a node, and a final block to start from")
	}
	if err := f.Filter.Check(); err != nil {
		return api.ChangeEvent{}, err
	}
	silence := cmp.Or(f.Silence, DefaultSilence)
	var prunedSince time.Time // a node on another branch says the same for a moment
	refusals := 0             // since then
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		dense := denseBlocks
		sparing := f.shortTurns > 0
		if f.refused && !sparing {
			dense = mostDenseBlocks
		}
		event, err := f.next(ctx, silence, dense)
		if err == nil {
			f.refused, f.shortTurns = false, 0
			return event, nil
		}
		f.Close()
		if refusals == 0 {
			prunedSince = time.Now()
		}
		if dense == mostDenseBlocks && wentUnanswered(err) {
			f.shortTurns = len(f.Nodes) + rand.N(3) // by chance, so as not to keep step with a balancer
		}
		// What is left of the long list may fill the link for a while, so only an answer counts as a turn.
		if _, answered := errors.AsType[*api.Error](err); answered && sparing {
			f.shortTurns--
		}
		if willNeverServe(err) && !sparing {
			refusals++
			f.refused, pause = true, min(pause, max(silence/moreRefusals, firstPause))
		} else {
			refusals = 0
		}
		nobodyServes := refusals > len(f.Nodes)+moreRefusals && time.Since(prunedSince) > silence
		switch {
		case ctx.Err() != nil:
			return api.ChangeEvent{}, ctx.Err()
		case nobodyServes:
			return api.ChangeEvent{}, err
		case f.Retrying != nil:
			f.Retrying(err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause/2 + rand.N(pause/2)): // so that a failed node's subscribers do not all return at once
		}
	}
}

// wentUnanswered reports whether a call was sent, or begun, and the node said nothing to it.
func wentUnanswered(err error) bool {
	_, answered := errors.AsType[*api.Error](err)
	_, unsent := errors.AsType[dialError](err)
	return !answered && !unsent
}

// willNeverServe reports whether a node does not understand the call, or lacks the blocks and will not get them.
func willNeverServe(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && (refusal.Is(api.ErrInvalidParams) || (refusal.Is(api.ErrPruned) && !refusal.Data.Behind))
}

func (f *Follower) next(ctx context.Context, silence time.Duration, dense int) (api.ChangeEvent, error) {
	for {
		event, err := f.receive(ctx, silence, dense)
		if err != nil {
			return event, err
		}
		// A node that is behind sends blocks again that another has sent.
		if event.Type == api.Apply && f.find(event.Hash) >= 0 {
			continue
		}
		if newest := f.Applied[len(f.Applied)-1]; event.Parent != newest.Hash && event.Hash != newest.Hash && f.hasMissed(ctx, silence, newest) {
			return event, fmt.Errorf("the node is stale, and on a branch without block %s, which it has never seen", newest)
		}
		return f.follow(event)
	}
}

// hasMissed reports whether the present node is stale and does not know a block. Its own branch has then probably lost.
func (f *Follower) hasMissed(ctx context.Context, silence time.Duration, block chain.Ref) bool {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	node := f.Nodes[(f.turn-1)%len(f.Nodes)]
	if status, err := node.Status(ctx); err != nil || !status.Stale {
		return false
	}
	_, err := node.Header(ctx, api.AtHash(block.Hash))
	return err != nil
}

func (f *Follower) receive(ctx context.Context, silence time.Duration, dense int) (api.ChangeEvent, error) {
	if f.pending != nil {
		event := *f.pending
		f.pending = nil
		return event, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(silence, func() { cancel(errSilent) })
	defer timer.Stop()
	var event api.ChangeEvent
	var err error
	if f.stream == nil {
		node := f.Nodes[f.turn%len(f.Nodes)]
		f.turn++
		f.stream, err = node.ResumeChanges(ctx, f.Filter, f.Applied[0], f.locator(dense)...)
	}
	begun := false
	if err == nil {
		event, err = f.stream.next(ctx, func() {
			begun = true
			timer.Reset(silence << min(f.brokenOff, maxDoublings))
		})
	}
	if err == nil {
		f.brokenOff = 0
	} else if context.Cause(ctx) == errSilent {
		err = errSilent
		if begun {
			f.brokenOff++
		}
	}
	return event, err
}

// follow moves Applied along an event, or along the Rewind that must come before it.
func (f *Follower) follow(event api.ChangeEvent) (api.ChangeEvent, error) {
	from, oldest := event.Parent, 0
	if event.Type == api.Undo {
		from, oldest = event.Hash, 1 // the first block is final
	}
	at := f.find(from)
	if at < oldest {
		return event, fmt.Errorf("the node sent %q for block %d, which does not fit the blocks applied", event.Type, event.Height)
	}
	if at < len(f.Applied)-1 {
		f.Applied, f.pending = f.Applied[:at+1], &event
		return api.ChangeEvent{Type: Rewind, Height: f.Applied[at].Height, Hash: from, Finalized: f.Applied[0]}, nil
	}
	if event.Type == api.Undo {
		f.Applied = f.Applied[:at]
	} else {
		f.Applied = append(f.Applied, chain.Ref{Height: event.Height, Hash: event.Hash})
	}
	f.Applied = f.Applied[max(0, f.find(event.Finalized.Hash)):]
	event.Finalized = f.Applied[0] // one node may know less of finality than the last
	return event, nil
}

func (f *Follower) find(hash chain.Hash) int {
	return slices.IndexFunc(f.Applied, func(block chain.Ref) bool { return block.Hash == hash })
}

// locator names so many of the newest blocks, ever fewer of the older ones, and the final one.
func (f *Follower) locator(dense int) (hashes []chain.Hash) {
	for i, step := len(f.Applied)-1, 1; i > 0; i -= step {
		hashes = append(hashes, f.Applied[i].Hash)
		if len(hashes) >= dense {
			step *= 2
		}
	}
	return append(hashes, f.Applied[0].Hash)
}

// Close hangs up. Next may be called again, and then resumes.
func (f *Follower) Close() {
	if f.stream != nil {
		f.stream.Close()
		f.stream = nil
	}
}
