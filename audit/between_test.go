package main

import "testing"

func TestAHeadMayFallOnlyByWayOfAnAnnouncedRivalThatFinalityRuledOut(t *testing.T) {
	c := &checker{record: &record{FinalityLag: 2}, links: map[blob]*link{}}
	grow := func(parent *link, name blob, weight int64) *link {
		l := &link{header: header{ref: ref{parent.Height + 1, name}, Weight: weight}, parent: parent}
		c.links[name], c.recent = l, append(c.recent, l)
		return l
	}
	root := &link{}
	one := grow(root, "1", 1)
	two := grow(one, "2", 2)
	better, worse := grow(root, "better", 3), grow(root, "worse", 1)
	c.tip = grow(two, "3", 9)
	for _, each := range []struct {
		name      string
		announced []*link
		lag       int64
		allowed   bool
	}{
		{"by a better rival", []*link{one, two, better, one}, 2, true},
		{"unannounced", []*link{one, two}, 2, false},
		{"directly", []*link{one, two, one}, 2, false},
		{"by a worse rival", []*link{one, two, worse, one}, 2, false},
		{"before finality", []*link{one, two, better, one}, 3, false},
	} {
		s := &stream{}
		for _, l := range each.announced {
			s.Notes = append(s.Notes, encode(l.ref))
		}
		c.Streams, c.FinalityLag, c.notified = []*stream{s}, each.lag, map[*stream][]*link{}
		if got := c.between(0, &view{head: two}, &view{head: one}) != nil; got != each.allowed {
			t.Errorf("%s: allowed is %v", each.name, got)
		}
	}
}

func TestAHeadThatFallsForDamageExcusesNoOlderAnswer(t *testing.T) {
	c := check(sample(t))
	head := c.tip.at(c.tip.Height - 1)
	before, after := &view{head: head}, &view{head: c.tip.at(0)}
	before.State, after.State = "live", "syncing"
	sound, damaged := bracket{new(life), before, after}, bracket{&life{settings: settings{Damaged: true}}, before, after}
	if !c.meant(damaged, nil, head) || c.meant(damaged, nil, head.parent) || c.meant(sound, nil, head) {
		t.Error("only the head of a damaged node may pass for its latest block")
	}
	before.final, after.final, after.Got = head.at(head.Height-c.FinalityLag-1), c.tip.at(0), now()
	final := encode("finalized")
	if !c.meant(damaged, final, before.final) || c.meant(damaged, final, before.final.parent) || c.meant(damaged, final, head) {
		t.Error("only a final block, and no older one, may pass for its finalized block")
	}
}

func TestAPauseExcusesOnlyAPortThatIsNotYetOpen(t *testing.T) {
	const resumed = 2 * catchUpMs
	l := &life{Pauses: []span{{100, resumed}}}
	refused := func(at int64) call { return call{Sent: at, Failure: "connect: connection refused"} }
	if !l.mayFailToReply(refused(resumed-1)) || l.mayFailToReply(refused(resumed+catchUpMs)) || l.mayFailToReply(call{Sent: resumed + 1, Failure: "EOF"}) {
		t.Error("only a refused connection is excused, and only while the process has not run for long")
	}
}

func TestAnOldHeadIsLiveOnlyAfterAFreshOneThatItBeats(t *testing.T) {
	root := &link{}
	grow := func(name blob, weight, time int64) *link {
		return &link{header: header{ref: ref{1, name}, Weight: weight, Time: time}, parent: root}
	}
	old, worse, better, stale := grow("old", 2, 5), grow("worse", 1, 15), grow("better", 3, 15), grow("stale", 1, 5)
	for name, announced := range map[string][]*link{"": {worse, old}, "later": {old, worse}, "better": {better, old}, "as old": {stale, old}} {
		l, s := &life{Start: 10, End: 30}, &stream{Open: span{From: 20}}
		c := &checker{record: &record{Lives: []*life{l}, Streams: []*stream{s}}, links: map[blob]*link{}, notified: map[*stream][]*link{}, tip: better}
		for _, head := range announced {
			c.links[head.Hash], s.Notes = head, append(s.Notes, encode(head.ref))
		}
		if got := c.leftFreshHead(l, &view{head: old}); got != (name == "") {
			t.Errorf("with a %q head, allowed is %v", name, got)
		}
	}
}

func TestOnlyDamageDuringAStaleStartExcusesLostBlocks(t *testing.T) {
	was, is := new(view), new(view)
	was.Got, was.Head.Height, is.Got = 5, 7, 20
	for name, l := range map[string]*life{
		"":                        {Start: 10, DamagedAt: 15, settings: settings{AllowStaleStart: true}},
		"damage of long ago":      {Start: 10, settings: settings{AllowStaleStart: true, Damaged: true}},
		"later damage":            {Start: 10, DamagedAt: 25, settings: settings{AllowStaleStart: true}},
		"damage after its status": {Start: 1, DamagedAt: 15, settings: settings{AllowStaleStart: true}},
		"an ordinary start":       {Start: 10, DamagedAt: 15},
	} {
		if got := l.startedWithoutBlocks(was, is); got != (name == "") {
			t.Errorf("with %q, allowed is %v", name, got)
		}
	}
}
