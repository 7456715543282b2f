package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
)

// progressPoll is how often a step that waits for a catch-up looks at it.
const progressPoll = 250 * time.Millisecond

func (s *simulation) scheduleSteps() {
	s.copies = make(map[*scenario.Step]map[*node]disk)
	for i := range s.plan.Steps {
		step := &s.plan.Steps[i]
		s.at(step.At, func() { s.await(step) })
		if step.Event.Do == scenario.HarmFiles {
			s.at(max(step.At-step.Event.Age, -s.plan.Warmup), func() {
				for _, n := range s.targets(step) {
					n.disk.remember()
				}
			})
		}
		if step.Event.Do != scenario.OldDisk {
			continue
		}
		s.copies[step] = make(map[*node]disk)
		s.at(max(step.At-step.Event.Age, -s.plan.Warmup), func() {
			for _, n := range s.targets(step) {
				s.copies[step][n] = n.disk.clone()
			}
		})
	}
}

func (s *simulation) targets(step *scenario.Step) (nodes []*node) {
	if step.Event.Leader {
		return []*node{s.publisher}
	}
	lately := func(i int) int64 { return s.nodes[i].host.Traffic.Sent - s.nodes[i].sentBefore[0] }
	for _, i := range step.Nodes(lately) {
		nodes = append(nodes, s.nodes[i])
	}
	return nodes
}

func (s *simulation) await(step *scenario.Step) {
	e := step.Event
	if e.Progress > 0 && !s.progressed(e.Of, e.Progress) {
		s.at(s.net.Now()+progressPoll, func() { s.await(step) })
		return
	}
	nodes, what := s.targets(step), string(e.Do)
	if len(nodes) > 0 {
		what = fmt.Sprintf("%s (%d nodes)", e.Do, len(nodes))
	}
	s.run.Marks = append(s.run.Marks, record.Mark{At: s.now(), Name: e.Name, What: what})
	if undo := s.act(step, nodes); undo != nil && e.For > 0 {
		s.at(s.net.Now()+e.For, undo)
	}
	if s.group != nil {
		s.group.review()
	}
}

// progressed reports whether half of a group's running nodes have applied a
// share of the blocks that they lacked when they started.
func (s *simulation) progressed(group string, share float64) bool {
	running, there := 0, 0
	for _, n := range s.nodes {
		if head := n.head(); head != nil && n.Group.Name == group {
			running++
			if float64(head.Height) >= float64(n.startHeight)+share*(float64(n.startTip)-float64(n.startHeight)) {
				there++
			}
		}
	}
	return running > 0 && 2*there >= running
}

// act carries out a step, and returns what undoes it, if anything does.
func (s *simulation) act(step *scenario.Step, nodes []*node) (undo func()) {
	if do := step.Event.Do; s.group != nil && (do == scenario.HaltSequencer || do == scenario.MoveSequencer) {
		return nil // a group fails over by itself
	}
	switch e := step.Event; e.Do {
	case scenario.HaltSequencer, scenario.HaltFinality, scenario.Reorg, scenario.FlipBack, scenario.BadBlock, scenario.BadBranch:
		if !s.canSign() {
			return nil
		}
		s.readChallenge()
		s.publish(s.signer.Do(e, s.net.Now()), e.Defect)
		return func() { s.signer.Undo(e) }
	case scenario.Partition, scenario.Reach, scenario.Path:
		return s.changePaths(step, nodes)
	case scenario.MoveSequencer:
		was := s.publisher
		if len(nodes) > 0 && nodes[0].Honest() {
			s.publisher, nodes[0].record.Sequencer = nodes[0], true
		}
		return func() { s.publisher = was }
	}
	var undos []func()
	for _, n := range nodes {
		if n.log != nil {
			n.log.Info("event", "do", step.Event.Do, "for", step.Event.For)
		}
		undos = append(undos, n.suffer(step))
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// suffer carries out a step on one node, and returns what undoes it.
func (n *node) suffer(step *scenario.Step) (undo func()) {
	if step.Event.Do == scenario.HarmFiles && step.Event.Running {
		n.tamper(step)
		if n.Honest() && n.core != nil {
			n.check.Harmed()
		}
		return func() {}
	}
	switch e := step.Event; e.Do {
	case scenario.Start:
		n.start()
		return func() { n.stop(killed) }
	case scenario.Kill, scenario.Churn:
		n.stop(killed)
	case scenario.PowerCut:
		n.stop(powerless)
	case scenario.Pause:
		n.pause(true)
		return func() { n.pause(false) }
	case scenario.FullDisk, scenario.FailFsync:
		n.failing = true
		n.disk.fail(e.Do)
		return func() {
			n.disk.fail("")
			n.stop(killed)
			n.failing = false
			n.start()
		}
	case scenario.CrossTraffic, scenario.SetLink:
		n.changeLink(n.changes.With(e))
		return func() { n.changeLink(n.changes.Without(e)) }
	case scenario.SwitchAttack:
		was := n.attack
		n.switchAttack(&e.Attack)
		return func() { n.switchAttack(was) }
	case scenario.ClockSkew:
		n.setClock(e.Skew)
		return func() { n.setClock(0) }
	default:
		n.stop(killed)
		n.tamper(step)
		if e.For == 0 {
			n.start()
		}
	}
	return n.start
}

// tamper changes what a node that is down will find when it starts.
func (n *node) tamper(step *scenario.Step) {
	switch step.Event.Do {
	case scenario.NewAddress:
		n.sim.plan.Subnets++
		n.host.Move(simnet.AddressOf(n.sim.plan.Subnets, 0, 0))
		if !n.Honest() {
			n.rename()
		}
		return
	case scenario.Wipe:
		n.disk, _ = n.newDisk(n.sim.history[:1]) // writes nothing, so cannot fail
	case scenario.OldDisk:
		n.disk = n.sim.copies[step][n]
		if n.flipped {
			n.found = check.DiskDamaged // the copy may be, too
			return
		}
	case scenario.HarmFiles:
		n.disk.harm()
		n.found, n.flipped = check.DiskDamaged, true
		return
	case scenario.FlipBytes:
		n.disk.flip()
		n.found, n.flipped = check.DiskDamaged, true
		return
	}
	n.found = check.DiskReplaced
}

func (n *node) pause(paused bool) {
	if n.core == nil || n.host.Paused() == paused {
		return
	}
	if paused {
		n.host.Pause()
	} else {
		n.host.Resume()
	}
	if !n.Honest() {
		return
	}
	n.check.Paused(n.now(), paused)
	if paused {
		n.record.Observe(n.now(), record.Paused, n.told.Head)
	} else {
		n.host.Call(n.changed)
	}
}

// changeLink puts a new set of events in force on the node's link.
func (n *node) changeLink(changes scenario.LinkChanges) {
	whole, spare := changes.Apply(n.Link)
	n.changes = changes
	n.host.SetLink(spare)
	n.record.NoteLink(n.now(), whole.Up.Mbit(), spare.Down.Mbit())
}

func (n *node) switchAttack(attack *scenario.Attack) {
	n.attack = attack
	if attack == nil {
		attack = &n.Group.Attack
	}
	n.host.Call(func() { n.hostile.Set(*attack) })
}

func (n *node) setClock(skew time.Duration) {
	n.host.SetClock(skew)
	if n.Honest() {
		n.check.Skewed(skew)
	}
}

func (s *simulation) changePaths(step *scenario.Step, nodes []*node) (undo func()) {
	e := step.Event
	near, far := make([]bool, len(s.nodes)), make([]bool, len(s.nodes))
	for _, n := range nodes {
		near[n.Index] = true
	}
	for _, i := range step.Others() {
		far[i] = true
	}
	for i := range far {
		if e.Do == scenario.Reach {
			far[i] = !far[i]
		} else if step.Others() == nil {
			far[i] = !near[i]
		}
	}
	out := simnet.Rule{From: near, To: far, Block: e.Do != scenario.Path, Delay: e.RTT / 2, Loss: e.Loss, Rate: e.Rate}
	back := out
	back.From, back.To = far, near
	if e.OneWay {
		back = simnet.Rule{From: far, To: near}
	}
	removeOut, removeBack := s.net.AddRule(out), s.net.AddRule(back)
	if out.Block {
		s.blocked = append(s.blocked, &out)
		s.findCutOff()
	}
	return func() {
		removeOut()
		removeBack()
		s.blocked = slices.DeleteFunc(s.blocked, func(r *simnet.Rule) bool { return r == &out })
		s.findCutOff()
	}
}

// findCutOff tells the checker which nodes have no way, through running honest
// nodes, to the one with the best head.
func (s *simulation) findCutOff() {
	var rest []*node
	best := -1
	for _, n := range s.nodes {
		if n.Honest() && n.listening() {
			rest = append(rest, n)
			if best < 0 || n.head().Beats(rest[best].head()) {
				best = len(rest) - 1
			}
		}
	}
	if best < 0 {
		return
	}
	for reached := []*node{rest[best]}; len(reached) > 0; reached = reached[1:] {
		rest = slices.DeleteFunc(rest, func(n *node) bool {
			joined := n == reached[0] || s.canConnect(reached[0], n)
			if joined {
				reached = append(reached, n)
				n.check.CutOff(s.now(), false)
				n.record.NoteCutOff(s.now(), false)
			}
			return joined
		})
	}
	for _, n := range rest {
		n.check.CutOff(s.now(), true)
		n.record.NoteCutOff(s.now(), true)
	}
}

func (s *simulation) canConnect(a, b *node) bool {
	return !(a.NAT && b.NAT) && !slices.ContainsFunc(s.blocked, func(r *simnet.Rule) bool {
		return (r.From[a.Index] && r.To[b.Index]) || (r.From[b.Index] && r.To[a.Index])
	})
}
