package local

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/lab/labnode"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// maxChores is more than the events that can be waiting for one node.
const maxChores = 256

// member is one node of this host. All that is done to it happens in order, on
// the goroutine of work.
type member struct {
	*scenario.Node
	r       *run
	dir     string
	copyDir func(to, from string) error // gives it the history
	chores  chan func()
	checker *check.Node // nil if the node is hostile

	process    *process // nil while it is down
	stopProbes func()
	disk       check.Disk // what its next start finds
	faults     labnode.Faults
	changes    scenario.LinkChanges
	diskFailed atomic.Bool // since it started, which excuses a clean stop
	flipped    bool        // its disk has had bytes flipped, so an old copy may be damaged too
	pauses     int
	rotations  int

	mu     sync.Mutex
	record *record.Node
	client *client.Client // of its port for submissions; nil unless it is up and listening
	head   chain.Ref
	state  record.State // apart from being paused
	paused bool
	live   bool // it has been live since its last start
	total  record.Count
	cpu    time.Duration
}

func newMember(r *run, n *scenario.Node) *member {
	mbit := func(rate scenario.Rate) float64 { return float64(rate) / float64(scenario.Mbit) }
	dir, copyDir := r.Dir, faultfs.Copy
	if r.ColdDir != "" && n.Group.Memory > 0 {
		dir, copyDir = r.ColdDir, faultfs.CopyCold
	}
	return &member{
		Node: n, r: r, dir: filepath.Join(dir, fmt.Sprint("node-", n.Index)), copyDir: copyDir, chores: make(chan func(), maxChores),
		faults: labnode.Faults{Attack: n.Group.Attack, Link: n.Link},
		record: &record.Node{
			Index: n.Index, Group: n.Group.Name, Region: r.plan.Network.Regions[n.Region].Name, Host: r.Index,
			UpMbit: mbit(n.Link.Up), DownMbit: mbit(n.Link.Down), UploadLimitMbit: mbit(n.Group.UploadLimit), NAT: n.NAT, Hostile: !n.Honest(),
			Sequencer: n.Group.Role == scenario.Sequencer, Archive: n.Group.History == scenario.Archive,
		},
	}
}

// follow has the checker watch the node, once the history is known.
func (m *member) follow() {
	if m.Honest() {
		m.checker = m.r.checker.Node(check.NodeConfig{Index: m.Index, Checkpoint: m.r.checkpoints[m.Group.Checkpoint], History: uint64(m.Group.History)})
	}
}

func (m *member) do(ctx context.Context, chore func()) {
	select {
	case m.chores <- chore:
	case <-ctx.Done():
	}
}

func (m *member) work(ctx context.Context) {
	for {
		var exited <-chan struct{}
		if m.process != nil {
			exited = m.process.exited
		}
		select {
		case chore := <-m.chores:
			chore()
		case <-exited:
			m.mourn()
		case <-ctx.Done():
			m.finish()
			return
		}
	}
}

func (m *member) spec() labnode.Spec {
	r := m.r
	r.mu.Lock()
	defer r.mu.Unlock()
	spec := labnode.Spec{
		Scenario: r.plan.Scenario, Seed: r.plan.Seed, Index: m.Index, Zero: r.zero, Shipped: m.shipped(), Layout: r.layout, DataDir: m.dir,
		GroupFile: r.groupFile(), Checkpoint: r.checkpoints[m.Group.Checkpoint], Verbose: r.Verbose, World: r.world, Faults: m.faults, Rotations: m.rotations,
	}
	if r.Profile {
		spec.Profile = m.dir + ".pprof"
	}
	return spec
}

// shipped is the program that runs the node, unless the lab does. A signer shares the lab's process with its node.
func (m *member) shipped() string {
	if m.Group.Signer {
		return ""
	}
	return m.r.Shipped
}

func (m *member) command() []string {
	if m.r.LimitMemory == "" || m.Group.Memory == 0 {
		return m.r.Command
	}
	return append([]string{m.r.LimitMemory, fmt.Sprint(int64(m.Group.Memory) / 1e6)}, m.r.Command...)
}

func (m *member) start() {
	if m.process != nil {
		return
	}
	at := m.r.now()
	if m.checker != nil {
		m.checker.Started(at, m.disk)
	}
	p, err := spawn(m.command(), m.spec(), m.dir+".log", m.heard)
	if err != nil {
		m.crashed(err)
		return
	}
	m.process, m.disk = p, check.DiskKept
	m.diskFailed.Store(m.faults.FullDisk || m.faults.FailFsync)
	m.observe(at, record.Syncing, chain.Ref{})
	ctx, cancel := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	probes.Go(func() { m.probe(ctx, p) })
	if m.shipped() == "" {
		probes.Go(func() { m.watchFootprint(ctx, p.cmd.Process.Pid) })
	}
	m.stopProbes = func() { cancel(); probes.Wait() }
}

// stop ends the process in some way, which it is given no chance to notice.
func (m *member) stop(how func(*process)) {
	if m.process == nil {
		return
	}
	select {
	case <-m.process.exited:
		m.mourn()
		return
	default:
	}
	at := m.r.now()
	m.stopProbes()
	how(m.process)
	m.down(at)
}

func cutPower(p *process) {
	p.order(labnode.Order{CutPower: true})
	_ = p.cmd.Process.Signal(syscall.SIGCONT)
	<-p.exited
}

func (m *member) down(at time.Duration) {
	m.process, m.pauses = nil, 0
	if m.checker != nil {
		m.checker.Stopped(at)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.client, m.paused, m.live, m.state = nil, false, false, record.Down
	m.record.Observe(max(at, m.record.Steps[len(m.record.Steps)-1].At), record.Down, m.head)
}

// mourn handles an exit that the lab did not cause. After a disk fault a node
// must stop, but with an error of its own and not a panic.
func (m *member) mourn() {
	p := m.process
	m.stopProbes()
	m.down(m.r.now())
	if !m.diskFailed.Load() || p.failure == "" {
		m.crashed(p.whyExited())
	}
}

func (m *member) crashed(why error) {
	if m.checker != nil {
		m.checker.Crashed(m.r.now(), why.Error())
	} else {
		m.r.warn("hostile node %d crashed: %v", m.Index, why)
	}
}

// finish leaves the node running in the record, and lets it stop by itself only
// if it has a profile to write.
func (m *member) finish() {
	const politeness = 5 * time.Second
	if p := m.process; p != nil {
		m.stopProbes()
		if m.r.Profile {
			p.input.Close()
			select {
			case <-p.exited:
			case <-time.After(politeness):
			}
		}
		p.kill()
	}
	if limit := int64(m.Group.Memory); limit > 0 && m.record.Resident > limit && m.checker != nil {
		m.checker.Crashed(m.r.now(), fmt.Sprintf("it had %d MB resident, on a machine with %d", m.record.Resident>>20, limit>>20))
	}
}

func (m *member) rotate() {
	if m.process != nil {
		m.stop((*process).kill)
		m.rotations++
		m.start()
	}
}

func (m *member) pause(paused bool) {
	signal, change := syscall.SIGCONT, -1
	if paused {
		signal, change = syscall.SIGSTOP, 1
	}
	if m.process == nil || m.pauses+change < 0 {
		return
	}
	m.pauses += change
	if paused != (m.pauses > 0) {
		return
	}
	if m.checker != nil {
		m.checker.Paused(m.r.now(), paused)
	}
	m.mu.Lock()
	m.paused = paused
	m.noteStep(m.r.now())
	m.mu.Unlock()
	_ = m.process.cmd.Process.Signal(signal)
	if !paused {
		m.update()
	}
}

// update tells the process of the world and of its faults. A paused one reads
// nothing, and is told when it wakes.
func (m *member) update() {
	m.diskFailed.CompareAndSwap(false, m.faults.FullDisk || m.faults.FailFsync)
	if m.process != nil && m.pauses == 0 {
		spec := m.spec()
		m.process.order(labnode.Order{World: spec.World, Faults: spec.Faults})
	}
}

// changeLink puts a new set of events in force on the node's link.
func (m *member) changeLink(changes scenario.LinkChanges) {
	whole, spare := changes.Apply(m.Link)
	m.changes, m.faults.Link = changes, spare
	m.update()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.record.NoteLink(m.r.now(), whole.Up.Mbit(), spare.Down.Mbit())
}

func (m *member) observe(at time.Duration, state record.State, head chain.Ref) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state, m.head, m.live = state, head, m.live || state == record.Live
	m.noteStep(at)
}

func (m *member) noteStep(at time.Duration) {
	if steps := m.record.Steps; len(steps) > 0 {
		at = max(at, steps[len(steps)-1].At)
	}
	if m.paused {
		m.record.Observe(at, record.Paused, m.head)
	} else {
		m.record.Observe(at, m.state, m.head)
	}
}

func (m *member) lastStep() record.Step {
	m.mu.Lock()
	defer m.mu.Unlock()
	if steps := m.record.Steps; len(steps) > 0 {
		return steps[len(steps)-1]
	}
	return record.Step{}
}

func (m *member) heard(n labnode.Note) {
	switch {
	case n.Count != nil:
		m.count(n.At, n.Count)
	case n.Signed != nil:
		m.r.signers.leader.Store(int64(m.Index))
		m.r.signers.signed(n.Signed)
	case n.Unwound:
		m.r.signers.unwinds.Add(1)
	case n.Rotate:
		select {
		case m.chores <- m.rotate:
		default:
		}
	case m.checker == nil:
	case n.Fed:
		m.checker.Fed(n.At)
	case n.Sent != nil:
		if message, err := wire.Decode(n.Sent); err == nil {
			m.checker.Sent(n.At, message)
		}
	case n.Delivered != nil && n.Delivered.Snapshot:
		m.checker.Received(n.At, new(wire.Snapshot))
	case n.Delivered != nil && n.Delivered.FirstHeader != nil:
		m.checker.DeliveredHeaders(n.At, n.Delivered.ID, *n.Delivered.FirstHeader)
	case n.Delivered != nil:
		m.checker.Delivered(n.At, n.Delivered.ID, n.Delivered.Bodies, n.Delivered.Diffs)
	case n.Ban != nil:
		m.r.mu.Lock()
		defer m.r.mu.Unlock()
		m.r.record.Bans = append(m.r.record.Bans, record.Ban{At: n.At, By: m.Index, Target: n.Ban.Target, Reason: n.Ban.Reason})
	}
}

func (m *member) count(at time.Duration, c *labnode.Count) {
	r := m.r
	measured := 0 < at && at <= r.record.To
	m.mu.Lock()
	m.total.At, m.total.In, m.total.Out = at, m.total.In+c.In, m.total.Out+c.Out
	m.record.Counts, m.record.Served = append(m.record.Counts, m.total), m.record.Served+c.Served
	m.record.Resident = max(m.record.Resident, c.Resident)
	if measured {
		m.cpu += c.CPU
	}
	m.record.Passages = append(m.record.Passages, c.Passages...)
	m.mu.Unlock()
	if !measured || !m.Honest() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for kind, bytes := range c.ByKind {
		r.record.BytesByKind[kind] += bytes
	}
}

// sentLately is what the node sent over the last few blocks.
func (m *member) sentLately() int64 {
	const blocks = 5
	m.mu.Lock()
	defer m.mu.Unlock()
	if counts := m.record.Counts; len(counts) > blocks {
		return m.total.Out - counts[len(counts)-1-blocks].Out
	}
	return m.total.Out
}
