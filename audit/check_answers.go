package main

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	ics23 "github.com/cosmos/ics23/go"
)

// A view is a status whose blocks are known to be valid.
type view struct {
	status
	call
	head, final, base *link
}

func (v *view) live() bool  { return v.State == "live" }
func (v *view) ready() bool { return v.live() && !v.Stale }

func (c *checker) view(s call) *view {
	if s.Failure != "" {
		return nil
	}
	if same := c.views[string(s.Result)]; same != nil {
		return &view{same.status, s, same.head, same.final, same.base}
	}
	v := &view{call: s}
	if !c.hold("shape", s.ok(), "status failed: %s", s.Message) || !c.shaped("status", s.Result, &v.status) {
		return nil
	}
	v.head, v.final, v.base = c.named(v.Head), c.named(v.Finalized), c.named(v.Base)
	if v.head == nil || v.final == nil || v.base == nil {
		return nil
	}
	c.views[string(s.Result)] = v
	return v
}

// A bracket is what one process said of itself just before and after a call.
type bracket struct {
	*life
	before, after *view
}

func (b bracket) still() bool { return b.before.head == b.after.head }

// fixed returns the block that the parameter meant throughout the bracket, or nil.
func (c *checker) fixed(b bracket, param json.RawMessage) *link {
	var height int64
	var id blob
	switch {
	case param == nil || string(param) == `"latest"`:
		if b.still() {
			return b.before.head
		}
	case string(param) == `"finalized"`:
		if b.before.final == b.after.final {
			return b.before.final
		}
	case json.Unmarshal(param, &height) == nil:
		return b.before.head.fork(b.after.head).at(height)
	case json.Unmarshal(param, &id) == nil:
		return c.links[id]
	}
	return nil
}

// meant reports whether the parameter can have meant the block at some instant of the bracket.
func (c *checker) meant(b bracket, param json.RawMessage, l *link) bool {
	if fixed := c.fixed(b, param); fixed != nil {
		return l == fixed
	}
	// A node that has found its state damaged since it answered shows a lower head, which bounds nothing.
	lost := b.before.live() && b.rebuilding(b.after) && b.after.head.Height < b.before.head.Height
	switch string(param) {
	case "", `"latest"`:
		return c.mayFollow(b.before.head, l, b.after.Got) && (lost || c.mayFollow(l, b.after.head, b.after.Got))
	case `"finalized"`:
		wasFinal := lost && c.tip.contains(l) && c.mayBeFinal(l.Height, b.after.Got)
		return l.contains(b.before.final) && (wasFinal || b.after.final.contains(l))
	}
	return string(param) == string(encode(l.Height)) && !b.still()
}

// meantBetween reports whether "latest" or a height meant the block at a head that the node announced meanwhile.
func (c *checker) meantBetween(b bracket, param json.RawMessage, l *link) bool {
	return slices.ContainsFunc(c.between(b.Node, b.before, b.after), func(head *link) bool {
		return (head == l && (param == nil || string(param) == `"latest"`)) || (head.contains(l) && string(param) == string(encode(l.Height)))
	})
}

func (c *checker) probe(p probe) {
	ask := p.Ask
	c.node, c.when = p.Node, ask.Got
	for _, each := range []call{p.Before, ask, p.After} {
		c.hold("replies", !garbled(each.Failure), "%s: %s", each.Method, each.Failure)
		c.prompt(p.Node, each)
	}
	if ask.Failure != "" {
		l := c.lifeOf(p.Node, ask.Sent, ask.Got)
		c.hold("available", l == nil || l.mayFailToReply(ask), "%s got no reply: %s", ask.Method, ask.Failure)
		return
	}
	if ask.WantCode != 0 {
		c.hold("codes", ask.Code == ask.WantCode, "%s %s gave %d, not %d", ask.Method, encode(ask.Params), ask.Code, ask.WantCode)
		return
	}
	// What an answer says must be true even if the node died straight after it.
	l := c.content(ask)
	b := bracket{c.lifeOf(p.Node, p.Before.Sent, p.After.Got), c.view(p.Before), c.view(p.After)}
	switch {
	case b.life == nil || b.before == nil || b.after == nil:
	case ask.Method == "/livez":
		c.hold("ready", ask.Code == 200, "/livez gave %d", ask.Code)
	case ask.Method == "/readyz":
		c.readiness(b, ask)
	case !ask.ok():
		c.refusal(b, ask)
	case l != nil:
		// While a damaged state is built again, the head and the finalized block fall back.
		fellBack := ask.Method != "tessel_getState" && (b.rebuilding(b.before) || b.rebuilding(b.after)) && !namesOneBlock(ask.Params.Block)
		c.hold("block-asked", fellBack || c.meant(b, ask.Params.Block, l) || c.meantBetween(b, ask.Params.Block, l), "%s at %s named %v, with the head at %v then %v",
			ask.Method, ask.Params.Block, l.ref, b.before.Head, b.after.Head)
		if ask.Method == "tessel_getState" {
			c.timely(b, ask, l)
		}
	}
}

// prompt checks that a running process did not leave a call waiting, however the call ended.
func (c *checker) prompt(node int, ask call) {
	if l := c.lifeOf(node, ask.Sent, ask.Sent); l != nil {
		waited := l.ranBetween(ask.Sent, ask.Got)
		c.hold("available", waited < followMs+ask.Params.WaitMs, "%s hung for %d ms", ask.Method, waited)
	}
}

// content checks a result against the replay, and returns the block that it names.
func (c *checker) content(ask call) *link {
	if !ask.ok() || strings.HasPrefix(ask.Method, "/") {
		return nil
	}
	if ask.Method == "tessel_getState" {
		return c.values(ask)
	}
	var b block
	if ask.Method == "tessel_getHeader" {
		if !c.shaped(ask.Method, ask.Result, &b.Header) {
			return nil
		}
	} else if c.shaped(ask.Method, ask.Result, &b) {
		err := c.Genesis.wellFormed(b)
		c.hold("valid", err == nil, "served %v, but %v", b.Header.ref, err)
	}
	return c.header(b.Header)
}

func (c *checker) header(h header) *link {
	l := c.named(h.ref)
	c.hold("valid", l == nil || l.header == h, "the header of %v is not as signed", h.ref)
	return l
}

func (c *checker) values(ask call) *link {
	var a answer
	if !c.shaped(ask.Method, ask.Result, &a) || c.named(a.ref) == nil {
		return nil
	}
	l, keys := c.links[a.Hash], ask.Params.Keys
	if !c.hold("shape", len(a.Values) == len(keys) && (!ask.Params.Proof || len(a.Proofs) == len(keys)), "too few values or proofs") {
		return nil
	}
	c.hold("values", a.StateRoot == l.StateRoot, "the wrong root for %v", a.ref)
	for i, key := range keys {
		want := l.state.get(key)
		c.hold("values", orEmpty(a.Values[i]) == want && (a.Values[i] == nil) == (want == ""), "%v at %v is %v, not %v", key, a.ref, want, orEmpty(a.Values[i]))
		if ask.Params.Proof {
			c.hold("proofs", proves(a.Proofs[i], l.StateRoot, key, want), "the proof of %v at %v fails", key, a.ref)
		}
	}
	if least := ask.Params.MinHeight; least > 0 {
		c.hold("min-height", a.Height >= least, "answered at %v, below %d", a.ref, least)
	}
	if limit := ask.Params.MaxAgeMs; limit > 0 {
		c.hold("max-age", ask.Sent-l.Time <= limit, "answered at a block %d ms old, over %d", ask.Sent-l.Time, limit)
	}
	return l
}

func proves(proof, root, key, value blob) bool {
	var p ics23.CommitmentProof
	switch {
	case root == zero:
		return proof == ""
	case p.Unmarshal([]byte(proof)) != nil:
		return false
	case value == "":
		return ics23.VerifyNonMembership(ics23.SmtSpec, []byte(root), &p, []byte(key))
	}
	return ics23.VerifyMembership(ics23.SmtSpec, []byte(root), &p, []byte(key), []byte(value))
}

var awaitsHeavierChain = regexp.MustCompile(`^fetching (a heavier chain|headers|and applying)`)

// mayHaveLapsed reports whether such a refusal had time to lapse and be renewed between
// the two statuses, as it has when the node is paused.
func (b bracket) mayHaveLapsed() bool {
	return b.after.Sent-b.before.Got >= lapseMs && awaitsHeavierChain.MatchString(b.before.Reason)
}

// timely checks that the node was entitled to give a right answer.
func (c *checker) timely(b bracket, ask call, l *link) {
	c.hold("live-only", b.before.live() || b.after.live() || !b.still() || b.mayHaveLapsed(), "answered while %s", b.after.State)
	if b.still() {
		var a answer
		_ = json.Unmarshal(ask.Result, &a) // values has seen its shape
		c.hold("block-asked", b.after.head.contains(l), "answered at %v, which the head %v has left", l.ref, b.after.Head)
		c.staleness(b.life, ask, b.after.head, a.Stale)
	}
}

func (c *checker) staleness(l *life, during call, head *link, stale bool) {
	must, may := during.Sent-head.Time > l.MaxHeadAge, during.Got+1-head.Time > l.MaxHeadAge
	c.hold("stale", (stale && may) || (!stale && !must), "stale is %v with a head %d ms old", stale, during.Got-head.Time)
}

func (c *checker) refusal(b bracket, ask call) {
	l, state := c.fixed(b, ask.Params.Block), ask.Method == "tessel_getState"
	switch {
	case ask.Code == -32001 && state:
		need := !b.before.live() || b.damaged(ask.Got) || c.fellBehind(b.life, b.before, ask.Got) || c.mayBeRuledOut(b.before.head, ask.Got)
		c.hold("available", need, "refused at %v: %s", b.before.Head, ask.Message)
	case ask.Code == -32003 && state && ask.Params.MaxAgeMs > 0:
		c.hold("max-age", l == nil || ask.Got+1-l.Time > ask.Params.MaxAgeMs, "refused a young block: %s", ask.Message)
	case ask.Code == -32002 && ask.Params.MinHeight > 0:
		waited, reached := ask.Got+1-ask.Sent >= ask.Params.WaitMs, b.still() && b.before.head.Height >= ask.Params.MinHeight
		c.hold("min-height", waited && !reached, "refused %d after %d ms, at %v: %s", ask.Params.MinHeight, ask.Got-ask.Sent, b.before.Head, ask.Message)
	case ask.notHeld() && !state && b.damaged(ask.Got) && b.admitsLoss(ask, l):
	case ask.notHeld():
		c.hold("codes", rightReason(b, ask, l), "%s at %s gave %d with %v final", ask.Method, ask.Params.Block, ask.Code, b.after.Finalized)
		c.hold("retained", !c.mustHave(b, ask, l) && !c.mustRemember(b, ask, l), "%s at %s with %v final and %v the head: %s",
			ask.Method, ask.Params.Block, b.after.Finalized, b.after.Head, ask.Message)
	default:
		c.hold("codes", false, "%s gave %d: %s", ask.Method, ask.Code, ask.Message)
	}
}

// notHeld reports whether a call was refused for a block that is not yet, or no longer, there.
func (c call) notHeld() bool { return c.Code == -32002 || c.Code == -32004 }

// rightReason reports whether "not yet" and "no longer" were told apart, as far as the
// statuses around the call can show.
func rightReason(b bracket, ask call, l *link) bool {
	if l == nil || !b.still() {
		return true
	}
	if ask.Code == -32004 {
		return !b.after.head.contains(l) || l.Height <= b.after.Finalized.Height || ask.Params.Proof
	}
	byHeight := string(ask.Params.Block) == string(encode(l.Height))
	return !byHeight || ask.Method != "tessel_getState" || l.Height >= b.before.Finalized.Height
}

// namesOneBlock reports whether a parameter is a height or a hash.
func namesOneBlock(param json.RawMessage) bool {
	return param != nil && string(param) != `"latest"` && string(param) != `"finalized"`
}

// mustHave reports whether the documents oblige the node to hold what was asked for.
func (c *checker) mustHave(b bracket, ask call, l *link) bool {
	if ask.Method != "tessel_getBlock" && !namesOneBlock(ask.Params.Block) {
		return true
	}
	if l == nil || !b.before.head.contains(l) || !b.after.head.contains(l) {
		return false
	}
	if slices.ContainsFunc(c.between(b.Node, b.before, b.after), func(head *link) bool { return !head.contains(l) }) {
		return false
	}
	switch ask.Method {
	case "tessel_getHeader":
		if b.Checkpoint == nil {
			return l.Height >= b.CopiedStart
		}
		// A live node has linked its headers down to its checkpoint, whichever disk they came from.
		return l.Height >= b.Checkpoint.Height && (b.before.live() || l.Height >= b.CopiedStart)
	case "tessel_getBlock":
		recent := b.History == 0 || l.Height > c.peak(b)-b.History || l.Height > b.after.Finalized.Height
		return recent && l.Height > max(b.after.Base.Height, b.CopiedPruning)
	}
	return l.Height >= b.after.Finalized.Height && (!ask.Params.Proof || l.Height > b.after.Head.Height-32)
}

// peak is the greatest height that the node's disk has seen. What --history
// pruned then does not come back when finality unwinds the head.
func (c *checker) peak(b bracket) int64 {
	var ever, onDisk int64
	for _, l := range c.Lives {
		if l.Node != b.Node || l.Start > b.Start {
			continue
		}
		onDisk = map[string]int64{"kept": onDisk, "old": ever, "damaged": onDisk}[l.Disk]
		for _, v := range c.heads[l] {
			if v.Sent <= b.after.Got {
				ever, onDisk = max(ever, v.Head.Height), max(onDisk, v.Head.Height)
			}
		}
	}
	return max(onDisk, b.after.Head.Height)
}

// mustRemember reports whether the call was for a removed block that the node must still serve.
func (c *checker) mustRemember(b bracket, ask call, l *link) bool {
	return l != nil && !b.rebuilding(b.after) && ask.Method != "tessel_getState" && string(ask.Params.Block) == string(encode(l.Hash)) &&
		l.Height > b.after.Finalized.Height && c.tip.fork(l).Height > b.after.Finalized.Height && l.contains(b.after.final) &&
		slices.ContainsFunc(c.heads[b.life], func(v *view) bool { return v.Got < ask.Sent && v.head.contains(l) })
}

func (c *checker) readiness(b bracket, ask call) {
	c.hold("ready", ask.Code == 200 || (ask.Code == 503 && ask.Message != ""), "/readyz gave %d", ask.Code)
	if !b.still() {
		return
	}
	if ask.Code == 200 {
		c.hold("ready", b.before.ready() || b.after.ready(), "ready while %s, stale %v", b.after.State, b.after.Stale)
	} else if b.before.ready() && b.after.ready() {
		c.hold("ready", c.mayBeUnsteady(b.life, b.before.head, ask), "not ready: %s", ask.Message)
	}
}

// mayBeUnsteady reports whether the node had cause to drop out around the time
// of a call. Statuses can miss a short drop.
func (c *checker) mayBeUnsteady(l *life, head *link, ask call) bool {
	since := ask.Sent - 1_000
	for _, p := range c.Probes {
		if p.Node == l.Node && since <= p.After.Got && p.Before.Sent <= ask.Sent {
			v := c.view(p.Before)
			if v == nil || !v.ready() || p.After.Got-v.head.Time > l.MaxHeadAge || c.farBehind(v.head, p.After.Got) {
				return true
			}
		}
	}
	return c.farBehind(head, ask.Got)
}
