package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/lab/labnode"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// flippedBytes is how many a flip-bytes event spoils on each disk.
const flippedBytes = 4

func (r *run) runEvents(ctx context.Context) {
	var steps sync.WaitGroup
	defer steps.Wait()
	for _, m := range r.members {
		steps.Go(func() {
			if !m.Group.Offline && r.sleepUntil(ctx, m.StartAt) {
				m.do(ctx, m.start)
			}
		})
	}
	for i, step := range r.plan.Steps {
		steps.Go(func() { r.runStep(ctx, i, step) })
	}
}

func (r *run) runStep(ctx context.Context, number int, step scenario.Step) {
	e := step.Event
	var targets []int
	if e.Do == scenario.OldDisk && r.sleepUntil(ctx, step.At-e.Age) {
		targets = r.targets(step)
		r.each(ctx, targets, func(m *member) { m.backUp(number) })
	}
	if !r.sleepUntil(ctx, step.At) || (e.Progress > 0 && !r.awaitProgress(ctx, e)) || (e.Leader && !r.signers.awaitLeader(ctx)) {
		return
	}
	at := step.At
	if e.Progress > 0 || e.Leader {
		at = r.now()
	}
	if targets == nil {
		targets = r.targets(step)
	}
	r.mark(at, e, len(targets))
	if ofChain(e) {
		if e.Progress > 0 {
			r.chain.schedule(e, at)
		}
		return
	}
	undo := r.act(ctx, number, step, targets)
	if (e.For > 0 && r.sleepUntil(ctx, at+e.For)) || (e.For == 0 && comesStraightBack(e.Do)) {
		undo()
	}
}

func comesStraightBack(a scenario.Action) bool {
	return a == scenario.Wipe || a == scenario.OldDisk || a == scenario.FlipBytes || a == scenario.NewAddress
}

// targets ranks nodes within their host, because a host knows only its own. Of
// the busiest, each host so takes its share.
func (r *run) targets(step scenario.Step) []int {
	if step.Event.Leader {
		return []int{int(r.signers.leader.Load())}
	}
	sent := make(map[int]int64)
	ranked := slices.Clone(r.members)
	for _, m := range ranked {
		sent[m.Index] = m.sentLately()
	}
	slices.SortStableFunc(ranked, func(a, b *member) int { return cmp.Compare(sent[b.Index], sent[a.Index]) })
	hosts := len(r.layout.Hosts)
	return step.Nodes(func(node int) int64 {
		if m := r.byIndex[node]; m != nil {
			node = slices.Index(ranked, m)*hosts + r.Index
		}
		return -int64(node)
	})
}

func (r *run) mark(at time.Duration, e *scenario.Event, targets int) {
	mark := record.Mark{At: at, Name: e.Name, What: string(e.Do)}
	if targets > 0 {
		mark.What = fmt.Sprintf("%s: %d nodes", e.Do, targets)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Marks = append(r.record.Marks, mark)
}

// each does something to those of the nodes that are on this host.
func (r *run) each(ctx context.Context, nodes []int, chore func(*member)) {
	for _, i := range nodes {
		if m := r.byIndex[i]; m != nil {
			m.do(ctx, func() { chore(m) })
		}
	}
}

func (r *run) act(ctx context.Context, number int, step scenario.Step, targets []int) (undo func()) {
	e := step.Event
	switch e.Do {
	case scenario.Partition, scenario.Reach, scenario.Path:
		rules := rulesOf(e, len(r.plan.Nodes), targets, step.Others())
		r.changeWorld(ctx, func(w *labnode.World) { w.Rules = append(w.Rules, rules...) })
		return func() {
			r.changeWorld(ctx, func(w *labnode.World) {
				w.Rules = slices.DeleteFunc(w.Rules, func(rule labnode.Rule) bool {
					return &rule.From[0] == &rules[0].From[0] || &rule.To[0] == &rules[0].From[0]
				})
			})
		}
	case scenario.MoveSequencer:
		return func() {} // the signer goes by the plan, so that no block races with the move
	}
	do, undoOne := chores(e, number)
	r.each(ctx, targets, do)
	if e.Do == scenario.NewAddress {
		r.changeWorld(ctx, func(w *labnode.World) {
			for _, i := range targets {
				w.Moves[i]++
			}
		})
	}
	return func() { r.each(ctx, targets, undoOne) }
}

// chores says what an event does to one node, and how it is undone.
func chores(e *scenario.Event, number int) (do, undo func(*member)) {
	kill := func(m *member) { m.stop((*process).kill) }
	fault := func(set func(f *labnode.Faults, on bool)) (do, undo func(*member)) {
		return func(m *member) { set(&m.faults, true); m.update() }, func(m *member) { set(&m.faults, false); m.update() }
	}
	switch e.Do {
	case scenario.Start:
		return (*member).start, kill
	case scenario.PowerCut:
		return func(m *member) { m.stop(cutPower) }, (*member).start
	case scenario.Wipe, scenario.OldDisk, scenario.FlipBytes:
		return func(m *member) { kill(m); m.spoilDisk(e.Do, number) }, (*member).start
	case scenario.HarmFiles:
		return func(m *member) { m.r.warn("%s is only for the simulator, and was left out", e.Do) }, func(*member) {}
	case scenario.Pause:
		return func(m *member) { m.pause(true) }, func(m *member) { m.pause(false) }
	case scenario.FullDisk, scenario.FailFsync:
		do, repair := fault(func(f *labnode.Faults, on bool) {
			f.FullDisk, f.FailFsync = on && e.Do == scenario.FullDisk, on && e.Do == scenario.FailFsync
		})
		return do, func(m *member) { repair(m); m.awaitStopping(); m.start() }
	case scenario.ClockSkew:
		skew, undo := fault(func(f *labnode.Faults, on bool) { f.Skew = map[bool]time.Duration{true: e.Skew}[on] })
		return func(m *member) {
			if m.checker != nil {
				m.checker.Skewed(e.Skew)
			}
			skew(m)
		}, undo
	case scenario.CrossTraffic, scenario.SetLink:
		return func(m *member) { m.changeLink(m.changes.With(e)) }, func(m *member) { m.changeLink(m.changes.Without(e)) }
	case scenario.SwitchAttack:
		return func(m *member) { m.faults.Attack = e.Attack; m.update() }, func(m *member) { m.faults.Attack = m.Group.Attack; m.update() }
	}
	return kill, (*member).start
}

// awaitStopping gives a node that has just met a disk fault the time to stop.
func (m *member) awaitStopping() {
	if m.process != nil {
		select {
		case <-m.process.exited:
			m.mourn()
		case <-time.After(time.Second):
		}
	}
}

func (m *member) backupDir(number int) string { return fmt.Sprint(m.dir, ".old-", number) }

// backUp copies the disk as a snapshot would, with the node frozen.
func (m *member) backUp(number int) {
	m.pause(true)
	defer m.pause(false)
	time.Sleep(20 * time.Millisecond) // for its threads to come to a halt
	if err := errors.Join(os.MkdirAll(m.dir, 0o755), faultfs.Copy(m.backupDir(number), m.dir)); err != nil {
		m.r.warn("copying the disk of node %d: %v", m.Index, err)
	}
}

func (m *member) spoilDisk(how scenario.Action, number int) {
	var err error
	m.disk = check.DiskReplaced
	switch how {
	case scenario.Wipe:
		err = os.RemoveAll(m.dir)
	case scenario.OldDisk:
		if m.flipped {
			m.disk = check.DiskDamaged
		}
		err = errors.Join(os.RemoveAll(m.dir), os.Rename(m.backupDir(number), m.dir))
	default:
		m.disk, m.flipped = check.DiskDamaged, true
		m.disk = check.DiskDamaged
		err = faultfs.FlipBytes(m.dir, flippedBytes, m.r.plan.Rand(fmt.Sprint("flip/", number, "/", m.Index)))
	}
	if err != nil {
		m.r.warn("%s on node %d: %v", how, m.Index, err)
	}
}

// rulesOf returns rules of which the first is from the targets.
func rulesOf(e *scenario.Event, nodes int, targets, others []int) []labnode.Rule {
	near, far := make([]bool, nodes), make([]bool, nodes)
	for _, i := range targets {
		near[i] = true
	}
	for _, i := range others {
		far[i] = true
	}
	for i := range far {
		far[i] = !near[i] && (others == nil || far[i] != (e.Do == scenario.Reach))
	}
	out := labnode.Rule{From: near, To: far, Block: e.Do != scenario.Path, Delay: e.RTT / 2, Loss: e.Loss, Rate: e.Rate}
	back := out
	back.From, back.To = far, near
	if e.OneWay {
		return []labnode.Rule{out}
	}
	return []labnode.Rule{out, back}
}

// changeWorld changes a copy, since specs that are being sent share the old one.
func (r *run) changeWorld(ctx context.Context, change func(*labnode.World)) {
	r.mu.Lock()
	w := labnode.World{Rules: slices.Clone(r.world.Rules), Moves: make(map[int]int)}
	maps.Copy(w.Moves, r.world.Moves)
	change(&w)
	r.world = w
	r.mu.Unlock()
	joined := r.joinedToSequencer(&w)
	for _, m := range r.members {
		m.do(ctx, func() {
			m.update()
			if m.checker != nil {
				m.checker.CutOff(r.now(), !joined[m.Index])
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			m.record.NoteCutOff(r.now(), !joined[m.Index])
		})
	}
}

// joinedToSequencer finds the nodes that a line of honest ones, each able to
// talk to the next, links to the source of blocks.
func (r *run) joinedToSequencer(w *labnode.World) map[int]bool {
	found := []int{int(r.chain.target.Load())}
	joined := map[int]bool{found[0]: true}
	for ; len(found) > 0 && len(joined) < len(r.plan.Nodes); found = found[1:] {
		for i := range r.plan.Nodes {
			if n := &r.plan.Nodes[i]; !joined[i] && n.Honest() && !w.Blocks(found[0], i) && !w.Blocks(i, found[0]) {
				joined[i], found = true, append(found, i)
			}
		}
	}
	return joined
}

// awaitProgress waits until half of a group's running nodes have applied a
// share of the blocks that they lacked when they started.
func (r *run) awaitProgress(ctx context.Context, e *scenario.Event) bool {
	for r.sleepUntil(ctx, r.now()+2*pollSyncing) {
		running, far := 0, 0
		for _, m := range r.members {
			if share, up := m.caughtUp(); up && m.Group.Name == e.Of {
				running++
				if share >= e.Progress {
					far++
				}
			}
		}
		if running > 0 && 2*far >= running {
			return true
		}
	}
	return false
}

func (m *member) caughtUp() (share float64, running bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	steps, first := m.record.Steps, record.Step{}
	for i := len(steps) - 1; i >= 0 && steps[i].State != record.Down; i-- {
		running = true
		if steps[i].Head != 0 {
			first = steps[i]
		}
	}
	if first.Head == 0 {
		return 0, running
	}
	tip := float64(m.r.record.History.Height) + float64((first.At+m.r.plan.Warmup)/m.r.plan.Chain.Interval)
	return (float64(m.head.Height) - float64(first.Height)) / max(tip-float64(first.Height), 1), true
}
