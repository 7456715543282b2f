package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/coder/websocket"
)

// A feed is one subscription to changes.
type feed struct {
	Node   int
	Open   span
	After  []blob
	Events []json.RawMessage

	Keys, Prefixes []blob
	Refusal        *probe // if the node would not begin
}

// selects reports whether the filter lets a key through.
func (f *feed) selects(key blob) bool {
	begins := func(prefix blob) bool { return strings.HasPrefix(string(key), string(prefix)) }
	return len(f.Keys)+len(f.Prefixes) == 0 || slices.Contains(f.Keys, key) || slices.ContainsFunc(f.Prefixes, begins)
}

type event struct {
	ref
	Type      string  `json:"type"`
	Parent    blob    `json:"parent"`
	Finalized ref     `json:"finalized"`
	Changes   []write `json:"changes"`
}

// followChanges is a client that moves from node to node, and resumes where it left off.
func (r *run) followChanges(ctx context.Context, rng *rand.Rand) {
	var applied []blob // newest first
	for sleep(ctx, 50*time.Millisecond) {
		f := &feed{Node: rng.IntN(r.nodes), After: applied}
		for range pick(rng, 0, 0, 1, 6) {
			if rng.IntN(2) == 0 {
				f.Keys = append(f.Keys, ownKey(rng))
			} else {
				f.Prefixes = append(f.Prefixes, pick(rng, ownKey(rng), be(rng.Int64(), 1)))
			}
		}
		stay, leave := context.WithTimeout(ctx, pick(rng, between(rng, 0.1, 2), between(rng, 2, 8), 25*time.Second))
		applied = r.readFeed(stay, f)
		leave()
		if f.Open.From != 0 || f.Refusal != nil {
			r.mu.Lock()
			r.rec.Feeds = append(r.rec.Feeds, f)
			r.mu.Unlock()
		}
	}
}

// readFeed records events until the node or ctx ends, and returns the blocks that are then applied.
func (r *run) readFeed(ctx context.Context, f *feed) []blob {
	url, applied := r.net.Nodes[f.Node].RPC, f.After
	conn, _, err := websocket.Dial(ctx, url, nil)
	if err != nil {
		return applied
	}
	defer conn.CloseNow()
	conn.SetReadLimit(1 << 26)
	before, _ := statusOf(url)
	request := call{Method: "tessel_subscribe", Sent: now(), Params: params{Topic: "changes", After: f.After, Keys: f.Keys, Prefixes: f.Prefixes}}
	if conn.Write(ctx, websocket.MessageText, request.request(1)) != nil {
		return applied
	}
	if _, raw, err := conn.Read(ctx); err != nil || request.read(raw, 1) != nil {
		return applied
	}
	if request.Got = now(); !request.ok() {
		after, s := statusOf(url)
		r.witness(s.Head.Hash, url)
		f.Refusal = &probe{f.Node, before, request, after}
		return applied
	}
	f.Open.From = now()
	defer func() { f.Open.To = now() }()
	for {
		var message struct {
			Params struct{ Result json.RawMessage }
		}
		if _, raw, err := conn.Read(ctx); err != nil || json.Unmarshal(raw, &message) != nil || message.Params.Result == nil {
			return applied
		}
		var e event
		_ = json.Unmarshal(message.Params.Result, &e) // the checks judge its shape
		f.Events = append(f.Events, message.Params.Result)
		r.witness(e.Hash, url)
		if at := slices.Index(applied, e.Parent); at >= 0 {
			applied = applied[at:min(len(applied), at+2*r.lag+10)]
		} else {
			applied = []blob{e.Parent}
		}
		if e.Type == "apply" {
			applied = append([]blob{e.Hash}, applied...)
		}
	}
}

// queryAhead is a client that asks any node for a height that it may have yet to reach.
func (r *run) queryAhead(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, r.gap) {
		node := rng.IntN(r.nodes)
		url := r.net.Nodes[node].RPC
		before, s := statusOf(url)
		ask := params{Keys: []blob{ownKey(rng)}, MinHeight: max(1, s.Head.Height+rng.Int64N(3)), WaitMs: pick[int64](rng, 20, 600)}
		p := probe{Node: node, Before: before, Ask: send(url, call{Method: "tessel_getState", Params: ask})}
		p.After, s = statusOf(url)
		r.witness(s.Head.Hash, url)
		r.mu.Lock()
		r.rec.Probes = append(r.rec.Probes, p)
		r.mu.Unlock()
	}
}

// feed checks that a subscriber who stores what it is sent has the signed state after every event.
func (c *checker) feed(f *feed) {
	c.node, c.when = f.Node, f.Open.From
	if f.Refusal != nil {
		c.refusedFeed(*f.Refusal)
		return
	}
	var at *link
	for _, raw := range f.Events {
		var e event
		if !c.shaped("event", raw, &e) || c.named(e.ref) == nil || c.named(e.Finalized) == nil {
			return
		}
		block := c.links[e.Hash]
		from, to := block.parent, block
		if e.Type == "undo" {
			from, to = to, from
		}
		follows := from == at || (at == nil && (f.After == nil || slices.Contains(f.After, from.Hash)))
		c.hold("changes", follows && e.Parent == block.Parent && (e.Type == "apply" || e.Type == "undo"), "%s of %v does not follow the last event", e.Type, e.ref)
		final := c.links[e.Finalized.Hash]
		c.hold("changes", to.contains(final) && c.tip.contains(final), "%s of %v has %v as final", e.Type, e.ref, e.Finalized)
		c.hold("changes", f.exactChanges(e, block), "%s of %v has other writes than the block", e.Type, e.ref)
		at = to
	}
	if l := c.lifeOf(f.Node, f.Open.From, f.Open.To); l != nil && !l.damaged(f.Open.To) &&
		l.undisturbed(f.Open.To) >= c.catchUpMs()+followMs && f.Open.To-f.Open.From >= 2*followMs {
		missed := c.signed(func(b *link) bool {
			return f.Open.From < b.seen && b.seen < f.Open.To-followMs && c.tip.contains(b) && (at == nil || b.beats(at))
		})
		c.hold("changes", !missed, "a subscription fell silent")
	}
}

// refusedFeed checks that a node had none of the blocks to resume after, and gave the right reason.
func (c *checker) refusedFeed(p probe) {
	c.when = p.Ask.Got
	b := bracket{c.lifeOf(p.Node, p.Before.Sent, p.After.Got), c.view(p.Before), c.view(p.After)}
	if b.life == nil || b.before == nil || b.after == nil || !b.still() || !b.before.live() || !b.after.live() || b.damaged(p.Ask.Got) {
		return
	}
	fits := slices.ContainsFunc(p.Ask.Params.After, func(id blob) bool {
		l := c.links[id]
		return l != nil && b.after.head.contains(l) && l.Height >= b.after.Base.Height &&
			(b.History == 0 || l.Height >= min(b.after.Finalized.Height, c.peak(b)-b.History))
	})
	dropped := p.Ask.Code == -32001 && c.fellBehind(b.life, b.before, p.Ask.Got)
	c.hold("resumes", (p.Ask.Code == -32004 && !fits) || dropped, "refused at %v with %d: %s", b.after.Head, p.Ask.Code, p.Ask.Message)
}

// exactChanges reports whether an event has every selected key that its block wrote and no other,
// with the block's value, or for an undo the parent's.
func (f *feed) exactChanges(e event, block *link) bool {
	want := map[blob]blob{}
	for _, w := range block.diff {
		if !f.selects(w.Key) {
			continue
		}
		want[w.Key] = orEmpty(w.Value)
		if e.Type == "undo" {
			want[w.Key] = block.parent.state.get(w.Key)
		}
	}
	for _, w := range e.Changes {
		if value, ok := want[w.Key]; !ok || value != orEmpty(w.Value) {
			return false
		}
		delete(want, w.Key)
	}
	return len(want) == 0
}
