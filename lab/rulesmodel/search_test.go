package rulesmodel_test

import (
	"fmt"
	"slices"
	"strings"
)

// history is one case: what has been signed, and what may befall the node that is watched.
type history struct {
	truth     []message // what a peer that is up to date has in the end, the winning record first
	earlier   []message // what honest signers sent before that
	hostile   []message // what anybody may send the watched node
	abandoned *record   // signed under the winning record's number, and never published by the signers
	files     []*file   // the watched node begins with the first, and may restart with any
	released  bool      // it runs 28fb20fa
	damage    bool      // it may lose both copies of its record
	withPeer  bool      // it is connected to an honest node with the last file, which also gets its messages in any order
}

// state is comparable. An old disk is a state that was reached before, after a restart, so it needs no event.
type state struct {
	watched, peer node
	hellos        [2]*record // what each named on the present connection
	names         [2]string
	// For the watched node: the best record that it has had, and the highest true block that it has known to be final.
	bestRules *record
	bestFinal block
	fault     string
}

type event struct {
	what string
	do   func(*state)
}

func (s *state) connect(a amendments) {
	s.hellos, s.names = [2]*record{s.watched.rules(), s.peer.rules()}, [2]string{s.watched.name(a), s.peer.name(a)}
}

// send is rule 5: the sender dials again if its hello's record does not allow the message, and a bad signature bans only under one record.
func (s *state) send(from int, m message, a amendments) {
	if m.record == nil && !s.hellos[from].allows(m) {
		s.connect(a)
	}
	to := []*node{&s.peer, &s.watched}[from]
	if !to.take(m, a) && s.names[0] == s.names[1] && s.names[0] == to.name(a) {
		s.fault = "an honest peer is banned"
	}
}

func (h history) events(s state, a amendments) (all []event) {
	add := func(do func(*state), what ...any) {
		all = append(all, event{strings.TrimSpace(fmt.Sprintln(what...)), do})
	}
	honest := slices.Concat(h.truth, h.earlier)
	for _, m := range h.hostile {
		add(func(s *state) { s.watched.take(m, a) }, "a liar sends", m)
	}
	if h.abandoned != nil {
		if lower := *h.abandoned; a.numbersAreNeverReused {
			lower.number--
			add(func(s *state) { s.watched.take(bare(interned(lower)), a) }, "a liar sends", &lower)
		} else {
			add(func(s *state) { s.watched.take(bare(h.abandoned), a) }, "a liar sends", h.abandoned)
		}
	}
	restart := func(s *state, f *file) {
		if s.watched.start(f, a); h.withPeer {
			s.connect(a)
		}
	}
	for i, f := range h.files {
		add(func(s *state) { restart(s, f) }, "it restarts with file", i)
	}
	if h.damage {
		add(func(s *state) { s.watched.saved = nil; restart(s, s.watched.file) }, "it restarts without its record")
	}
	if !h.withPeer {
		for _, m := range honest {
			add(func(s *state) { s.watched.take(m, a) }, "it gets", m)
		}
		return all
	}
	for _, m := range honest {
		add(func(s *state) { s.peer.take(m, a) }, "its peer gets", m)
	}
	for from, n := range []node{s.watched, s.peer} {
		for _, m := range n.offers(a) {
			add(func(s *state) { s.send(from, m, a) }, []string{"it sends", "its peer sends"}[from], m)
		}
	}
	return append(all, event{"they connect again", func(s *state) { s.connect(a) }})
}

var records = map[record]*record{}

func interned(r record) *record {
	if records[r] == nil {
		records[r] = &r
	}
	return records[r]
}

// judge finds what is wrong after an event. Before is the state that it began in.
func (h history) judge(before state, s *state, a amendments) {
	n := &s.watched
	if r := n.rules(); r.beats(s.bestRules) {
		s.bestRules = r
	}
	if top := n.top(); a3.descends(top) && top.height() > s.bestFinal.height() {
		s.bestFinal = top
	}
	head := n.head()
	switch newlyLive := n.live(a) && (!before.watched.live(a) || head != before.watched.head()); {
	case s.fault != "":
	case !n.final.descends(before.watched.final):
		s.fault = "finality is taken back"
	case newlyLive && head.conflicts(s.bestFinal):
		s.fault = "it answers from a branch that it knew to be ruled out"
	case newlyLive && !a3.descends(head) && n.signature[head] != s.bestRules.keyAt(head.height()):
		s.fault = "it answers from a block of a key that it knew to be revoked"
	case !h.recovers(*n, a):
		s.fault = "one honest peer is not enough"
	}
}

// recovers reports whether the truth makes a node live at the tip, with every header fit to serve.
// One that has finalized a false block is lost, which is a limit. One whose file cannot verify the record gets the right file first.
func (h history) recovers(n node, a amendments) bool {
	if !a3.descends(n.final) {
		return true
	}
	if winner := h.truth[0].record; n.released || n.file.rulesKey != winner.signer {
		n.released = false
		n.start(&file{winner.signer, winner}, a)
	}
	for range 2 {
		for _, m := range h.truth {
			n.take(m, a)
		}
	}
	n.take(proof(a3, n.signature[a3]), a)
	return n.live(a) && n.head() == a3 && n.serves(a1) && n.serves(a2) && n.serves(a3)
}

// search tries every order of events, and returns the shortest that ends in a fault, if any does.
func (h history) search(a amendments) (states int, trace []string) {
	type step struct {
		from state
		what string
	}
	first := state{watched: node{file: h.files[0], released: h.released}, peer: node{file: h.files[len(h.files)-1]}, bestRules: founding}
	first.connect(a)
	reached := map[state]*step{first: nil}
	for queue := []state{first}; len(queue) > 0; queue = queue[1:] {
		for _, e := range h.events(queue[0], a) {
			next := queue[0]
			e.do(&next)
			h.judge(queue[0], &next, a)
			if _, seen := reached[next]; seen {
				continue
			}
			reached[next], queue = &step{queue[0], e.what}, append(queue, next)
			if next.fault != "" {
				for trace = []string{next.fault}; reached[next] != nil; next = reached[next].from {
					trace = slices.Insert(trace, 0, reached[next].what)
				}
				return len(reached), trace
			}
		}
	}
	return len(reached), nil
}
