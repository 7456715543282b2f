package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// The promises name no times, so these are the audit's own. They are many times
// what loopback needs, so that a busy machine passes and a stuck node does not.
const (
	catchUpMs = 20_000 // after a start or a pause, to be live at the tip
	followMs  = 10_000 // for a live node to adopt a block
)

type checker struct {
	*record
	links    map[blob]*link
	tip      *link             // the best block of the run
	heads    map[*life][]*view // the first status with each head
	views    map[string]*view  // by their text, since most repeat
	notified map[*stream][]*link
	counts   map[string]int
	broken   map[string][]string // by rule, as docs/promises.md names them

	recent     []*link // all but the final blocks of the history, which every later block outdoes
	answeredAt []blob  // by probe, the block that a state query was answered at

	// What is being checked, for messages.
	node int
	when int64
	// replayedState says that the disk being checked has had a state from block 0 written out by a clean stop.
	replayedState bool
}

func check(r *record) *checker {
	c := &checker{record: r, links: map[blob]*link{}, views: map[string]*view{}, heads: map[*life][]*view{}, notified: map[*stream][]*link{}, counts: map[string]int{}, broken: map[string][]string{}, node: -1}
	c.replay()
	if c.tip == nil {
		c.hold("valid", false, "the record has no chain")
		return c
	}
	c.orders()
	for node := range len(r.Lives) {
		c.history(node)
	}
	for _, p := range r.Probes {
		c.probe(p)
	}
	for _, s := range r.Streams {
		c.stream(s)
	}
	for _, f := range r.Feeds {
		c.feed(f)
	}
	for _, l := range r.Lives {
		c.exits(l)
		c.complaints(l)
	}
	c.repairs()
	c.survival()
	c.spills()
	c.hold("available", c.counts["values"] > 0, "no query was answered")
	return c
}

// hold counts one application of a rule, and notes it if it failed.
func (c *checker) hold(rule string, ok bool, format string, args ...any) bool {
	c.counts[rule]++
	if !ok {
		c.broken[rule] = append(c.broken[rule], fmt.Sprintf("%s node %d: ", clock(c.when), c.node)+fmt.Sprintf(format, args...))
	}
	return ok
}

func clock(ms int64) string { return time.UnixMilli(ms).Format("15:04:05.000") }

func (c *checker) catchUpMs() int64 { return max(catchUpMs, c.CatchUpMs) }

// replay keeps the state of every recent block, and of older ones only where a node answered.
func (c *checker) replay() {
	asked := map[blob]bool{}
	for _, p := range c.Probes {
		var at ref
		if p.Ask.Method == "tessel_getState" {
			_ = json.Unmarshal(p.Ask.Result, &at) // values judges its shape
		}
		asked[at.Hash], c.answeredAt = true, append(c.answeredAt, at.Hash)
	}
	slices.SortFunc(c.Blocks, func(a, b sighting) int { return cmp.Compare(a.Block.Header.Height, b.Block.Header.Height) })
	for _, s := range c.Blocks {
		c.when = s.At
		l, err := c.Genesis.extend(c.links[s.Block.Header.Parent], s.Block)
		if c.hold("valid", err == nil, "block %v: %v", s.Block.Header.ref, err) {
			l.seen, c.links[l.Hash] = s.At, l
			if l.Height+c.FinalityLag+2 >= c.History {
				c.recent = append(c.recent, l)
			} else if l.parent != nil && !asked[l.Parent] {
				l.parent.state = nil
			}
			if c.tip == nil || l.beats(c.tip) {
				c.tip = l
			}
		}
	}
}

// named returns the valid block that a node has named, or nil.
func (c *checker) named(r ref) *link {
	l := c.links[r.Hash]
	if !c.hold("valid", l != nil && l.Height == r.Height, "named %v, which is no valid block", r) {
		return nil
	}
	return l
}

func (c *checker) shaped(what string, raw []byte, v any) bool {
	err := decode(raw, v)
	return c.hold("shape", err == nil, "%s: %v", what, err)
}

// signed reports whether any valid block passes the test.
func (c *checker) signed(test func(*link) bool) bool {
	return slices.ContainsFunc(c.recent, test)
}

// mayBeFinal reports whether finality can have reached a height by some time.
func (c *checker) mayBeFinal(height, by int64) bool {
	return height == 0 || c.signed(func(l *link) bool { return l.Height >= height+c.FinalityLag && l.Time <= by })
}

// lifeOf returns the one process that can have served a node's clients throughout, or nil.
func (c *checker) lifeOf(node int, from, to int64) *life {
	for _, l := range c.Lives {
		if l.Node == node && l.Start < from && to < l.End {
			return l
		}
	}
	return nil
}

// mayFailToReply excuses a process that has just started. One that was paused before
// it could open its port goes on refusing connections until it has run for as long.
func (l *life) mayFailToReply(ask call) bool {
	ran := ask.Sent - l.Start
	if strings.Contains(ask.Failure, "connection refused") {
		for _, p := range l.Pauses {
			ran -= max(0, min(p.To, ask.Sent)-p.From)
		}
	}
	return ran < catchUpMs
}

// ranBetween returns for how much of a span, which begins in its life, the process ran and was not paused.
func (l *life) ranBetween(from, to int64) int64 {
	to = min(to, l.End)
	ran := to - from
	for _, p := range l.Pauses {
		ran -= max(0, min(p.To, to)-max(p.From, from))
	}
	return ran
}

// undisturbed returns for how long the process has run without a pause or a cut.
func (l *life) undisturbed(at int64) int64 {
	since := l.Start
	for _, p := range l.Pauses {
		if p.From <= at {
			since = p.To
		}
	}
	for _, each := range l.Cuts {
		if each.From <= at {
			since = max(since, each.To)
		}
	}
	return at - since
}

func (c *checker) orders() {
	for i, o := range c.Orders {
		c.when = o.Got
		if !c.hold("orders", o.Failure == "" && o.Code == o.WantCode, "%s: %d %s%s", o.Method, o.Code, o.Message, o.Failure) || !o.ok() {
			continue
		}
		if o.Method == "dev_put" {
			c.put(o, c.Orders[i+1:])
			continue
		}
		var head ref
		if !c.shaped(o.Method, o.Result, &head) || c.named(head) == nil {
			continue
		}
		l := c.links[head.Hash]
		if o.Method == "dev_reorg" {
			replaced := c.signed(func(old *link) bool { return old.Height-old.fork(l).Height == o.Params.Depth && l.Weight > old.Weight })
			c.hold("orders", replaced, "%v replaces no %d blocks", head, o.Params.Depth)
		} else if o.Method == "dev_pause" && i+1 < len(c.Orders) {
			went := c.signed(func(b *link) bool { return o.Got < b.Time && b.Time < c.Orders[i+1].Sent })
			c.hold("orders", !went, "a block was signed during a pause")
		}
	}
}

// put checks that a write is in the block that was promised, unless a later order overtook it.
func (c *checker) put(o call, later []call) {
	var carrier struct {
		Height int64 `json:"height"`
	}
	var value *blob
	if !c.shaped(o.Method, o.Result, &carrier) || !c.shaped("value", o.Params.Value, &value) {
		return
	}
	overtaken := slices.ContainsFunc(later, func(next call) bool {
		return next.Params.Key == o.Params.Key && string(next.Result) == string(o.Result)
	})
	carried := c.signed(func(l *link) bool { return l.Height == carrier.Height && l.state.get(o.Params.Key) == orEmpty(value) })
	c.hold("orders", carried || overtaken, "block %d lacks the write of %v", carrier.Height, o.Params.Key)
}

func (c *checker) report(w io.Writer) error {
	faults, total := map[string]int{}, 0
	for _, l := range c.Lives {
		faults["start on "+l.Disk+" disk"]++
		faults["pause"] += len(l.Pauses)
		if len(l.Cuts) > 0 {
			faults[cutOff] += len(l.Cuts)
		}
		if l.Fault == powerCut || l.Fault == diskFails || l.Fault == diskFills {
			faults[l.Fault]++
		}
		if l.Quit {
			faults["stopped itself"]++
		}
		if l.Spilling {
			faults["ended amid a spill"]++
		}
		if l.Checkpoint != nil {
			faults["with checkpoint"]++
		}
	}
	if c.FilesDamaged > 0 {
		faults["files damaged"] = c.FilesDamaged
	}
	for _, o := range c.Orders {
		faults[o.Method]++
	}
	fmt.Fprintf(w, "seed %d: %d probes, %d answers to floods, %d blocks, %v\n", c.Seed, len(c.Probes), c.FloodAnswers, len(c.links), faults)
	for _, rule := range slices.Sorted(maps.Keys(c.counts)) {
		broken := c.broken[rule]
		total += len(broken)
		fmt.Fprintf(w, "%-12s %8d checked %6d broken\n", rule, c.counts[rule], len(broken))
		for i := 0; i < len(broken); i += 1 + len(broken)/6 {
			fmt.Fprintln(w, "    "+broken[i])
		}
	}
	if total > 0 {
		return fmt.Errorf("%d violations", total)
	}
	return nil
}
