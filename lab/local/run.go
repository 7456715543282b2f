// Package local runs a scenario on real processes, sockets and disks.
//
// Each node is a process of package labnode. This package starts and breaks
// them by the plan's clock, plays the sequencer, and probes every node from
// outside, over its RPC, with every answer going to the checker.
//
// A run can be spread over many hosts. Each is given the same scenario, seed,
// host list and start time, and works out the whole plan and the whole chain
// for itself, so that no host takes commands from another. They share only the
// challenges that the headers carry, or the headers that a real group of signers makes.
package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/labnode"
	"github.com/tessel-network/tessel/lab/netem"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Options say how and where to run.
type Options struct {
	// Command starts a process that calls labnode.Serve. It may be a build of
	// another commit.
	Command []string
	// LimitMemory, if set, starts each node whose group has a memory limit. It is
	// a program that takes the megabytes and a command, and becomes the command.
	LimitMemory string
	// Dir holds data and logs. If it is empty they are temporary.
	Dir string
	// ColdDir, if set, holds those of the nodes whose group has a memory limit. It may be on another disk.
	ColdDir string

	// Hosts, for a run on many, are their addresses. Each takes the port given,
	// for UDP and TCP, one after it for each of its nodes, and up to ten before it for signers.
	Hosts []netip.AddrPort
	Index int       // of this host
	Start time.Time // of the warm-up; zero, on one host, is as soon as possible
	// CarrierMTU is the largest real packet between hosts; zero suits loopback.
	// The nodes' own packets never pass 1,500 bytes.
	CarrierMTU int
	// Bare runs on the hosts' network as it is. Whoever sets that up must give
	// each host the region and the link of its node.
	Bare labnode.Transport
	// Shipped, if set, is the tessel program, which then runs each node but the signers'. It needs Bare.
	Shipped string
	// Journal, if set, is a directory on a disk that a power cut spares. A host
	// that is started again with the same options then carries on, and one that
	// is paused notes it. The scenario must have no events for nodes.
	Journal string

	Verbose  bool      // the nodes' logs
	Profile  bool      // each node's CPU, into Dir
	Progress io.Writer // gets a line every few seconds; may be nil
}

type run struct {
	Options
	plan    *scenario.Plan
	layout  labnode.Layout
	zero    time.Time
	members []*member       // on this host
	byIndex map[int]*member // the same
	checker *check.Checker
	chain   *sequencer
	signers *signers     // nil unless a real group signs
	source  source       // one of those two
	roots   *storedRoots // nil unless the history is long
	journal *journal     // may be nil

	mu          sync.Mutex
	record      *record.Run
	host        record.Host
	world       labnode.World
	checkpoints map[uint64]*chain.Ref
}

// Run carries out this host's share of a plan.
func Run(ctx context.Context, plan *scenario.Plan, opts Options) (*record.Run, error) {
	if opts.Dir == "" {
		dir, err := os.MkdirTemp("", "tessel-lab-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		opts.Dir = dir
	}
	r, err := newRun(plan, opts)
	if err != nil {
		return nil, err
	}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	defer r.source.close()
	r.play(ctx)
	if r.roots != nil {
		if err := errors.Join(r.roots.err, r.roots.Close()); err != nil {
			return nil, fmt.Errorf("the signer's state: %w", err)
		}
	}
	return r.record, context.Cause(ctx)
}

func newRun(plan *scenario.Plan, opts Options) (*run, error) {
	r := &run{Options: opts, plan: plan, byIndex: make(map[int]*member), checkpoints: make(map[uint64]*chain.Ref)}
	r.host = record.Host{Index: opts.Index, Cores: runtime.NumCPU()}
	r.layout = labnode.Layout{Hosts: opts.Hosts, CarrierMTU: cmp.Or(opts.CarrierMTU, netem.MaxCarrierMTU), Bare: opts.Bare}
	r.record = &record.Run{
		Scenario: plan.Name, Backend: "hosts", Seed: plan.Seed, To: plan.Duration(), End: plan.Duration() + plan.Settle,
		BytesByKind: make(map[string]int64),
	}
	switch {
	case len(opts.Hosts) == 0:
		// An address of its own keeps this run clear of any other on the machine.
		ip := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(250)), byte(1 + rand.IntN(250))})
		r.layout.Hosts, r.record.Backend = []netip.AddrPort{netip.AddrPortFrom(ip, 20000)}, "local"
	case opts.Index < 0 || opts.Index >= len(opts.Hosts) || opts.Start.IsZero():
		return nil, fmt.Errorf("a run on %d hosts needs a start time, and an index below that", len(opts.Hosts))
	case slices.ContainsFunc(plan.Events, func(e scenario.Event) bool { return e.Progress > 0 }):
		return nil, errors.New("hosts cannot agree on a point of sync progress: give that event a time")
	}
	if len(opts.Hosts) > 1 && opts.Bare == "" && plan.Network.HasBottleneck() {
		r.warn("a region's bottleneck is emulated only on one host, so it held only if it was shaped from outside")
	}
	if opts.Journal != "" && slices.ContainsFunc(plan.Events, func(e scenario.Event) bool { return !ofChain(&e) }) {
		return nil, errors.New("a host that keeps a journal cannot also replay events for its nodes")
	}
	if plan.Signers() != nil && opts.Journal != "" {
		return nil, errors.New("a group of signers runs inside the lab's own nodes, so leave out --journal")
	}
	if len(opts.Hosts) > 1 && slices.ContainsFunc(plan.Events, func(e scenario.Event) bool { return e.Leader }) {
		return nil, errors.New("an event can name the leader only on one host")
	}
	if opts.Shipped != "" {
		if opts.Bare == "" || runtime.GOOS != "linux" || needsSeams(plan) {
			return nil, errors.New("the shipped program runs only on Linux hosts with nothing emulated, with honest nodes that are only started and killed")
		}
		r.warn("nodes were the shipped program, so their requests and bans were not checked; copies are all that their hosts received")
	}
	if opts.Bare != "" {
		r.warn("nothing was emulated: links were the hosts' own, over %s; TCP's copies leave out packet headers", opts.Bare)
	}
	if slices.ContainsFunc(plan.Nodes, func(n scenario.Node) bool { return n.BlockedUDP }) {
		r.warn("TCP is not emulated, so nodes with blocked UDP dialled out over QUIC")
	}
	r.zero = cmp.Or(opts.Start, time.Now()).Add(plan.Warmup).Truncate(time.Millisecond)
	return r, nil
}

// needsSeams reports whether a plan needs anything to be put into its nodes, the signers' aside. Changes of
// links do not: on bare hosts they are made from outside.
func needsSeams(plan *scenario.Plan) bool {
	fromOutside := []scenario.Action{scenario.Start, scenario.Kill, scenario.Churn, scenario.SetLink, scenario.CrossTraffic}
	for _, e := range plan.Events {
		ofSigners := slices.ContainsFunc(plan.Signers(), func(node int) bool { return plan.Nodes[node].Group.Name == e.Group })
		if !ofChain(&e) && !ofSigners && !slices.Contains(fromOutside, e.Do) {
			return true
		}
	}
	hostile := slices.ContainsFunc(plan.Nodes, func(n scenario.Node) bool { return !n.Honest() })
	return hostile || plan.Relay == scenario.GossipSub
}

// prepare does all that comes before the warm-up.
func (r *run) prepare(ctx context.Context) error {
	var groups bytes.Buffer
	if err := r.layout.WriteGroups(&groups, r.plan); err != nil {
		return err
	}
	var earlier *record.Run
	var statuses map[int]entry
	if r.Journal != "" {
		var err error
		r.journal, earlier, statuses, err = openJournal(r.Journal)
		if err != nil {
			return err
		}
	}
	for _, dir := range []string{cmp.Or(r.ColdDir, r.Dir), r.Dir} {
		if old, _ := os.ReadDir(dir); len(old) > 0 && earlier == nil {
			return fmt.Errorf("%s is not empty", dir)
		}
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
	}
	if err := os.WriteFile(r.groupFile(), groups.Bytes(), 0o644); err != nil {
		return err
	}
	r.chain = newSequencer(r)
	r.source = r.chain
	if r.plan.Signers() != nil {
		r.signers = newSigners(r)
		r.source = r.signers
	}
	r.checker = check.New(check.Config{Genesis: r.chain.Genesis, NoReplay: tooLargeToReplay(r.plan), Slack: 2 * time.Second})
	for i := range r.plan.Nodes {
		if r.layout.HostOf(i) == r.Index {
			m := newMember(r, &r.plan.Nodes[i])
			r.members = append(r.members, m)
			r.byIndex[i] = m
			r.record.Nodes = append(r.record.Nodes, m.record)
		}
	}
	if err := r.loadHistory(ctx, earlier == nil); err != nil {
		return fmt.Errorf("preparing the history: %w", err)
	}
	if err := r.giveSignersTheirStates(); err != nil {
		return err
	}
	if r.Start.IsZero() {
		r.zero = time.Now().Add(r.plan.Warmup + 200*time.Millisecond).Truncate(time.Millisecond)
		r.chain.Postpone(r.zero)
	} else if late := time.Since(r.Start); late > 0 && earlier == nil {
		r.warn("a host was ready %.0f s after the start time", late.Seconds())
	} else if earlier == nil {
		r.say("ready %.0f s before the start time", -late.Seconds())
	}
	for _, m := range r.members {
		m.follow()
	}
	if err := r.source.open(); err != nil {
		return err
	}
	if earlier != nil {
		r.chain.catchUp(ctx)
		r.resume(earlier, statuses)
	}
	return nil
}

func (r *run) groupFile() string { return filepath.Join(r.Dir, "groups.txt") }

func (r *run) play(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, m := range r.members {
		tasks.Go(func() { m.work(ctx) })
	}
	tasks.Go(func() { r.source.run(ctx) })
	tasks.Go(func() { r.runEvents(ctx) })
	tasks.Go(func() { r.watchCPU(ctx) })
	tasks.Go(func() { r.compareClocks(ctx) })
	tasks.Go(func() { r.keepJournal(ctx) })
	tasks.Go(func() { r.watchFreezes(ctx) })
	tasks.Go(func() { r.showProgress(ctx) })
	r.sleepUntil(ctx, r.record.End)
	stop()
	tasks.Wait()

	for _, m := range r.members {
		r.host.NodeCPU += m.cpu
	}
	r.record.Hosts, r.record.Zero = []record.Host{r.host}, r.zero
	r.checker.Finish(r.record)
}

func (r *run) now() time.Duration { return time.Since(r.zero) }

// sleepUntil reports false if the run ended first.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - r.now()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// warn keeps the first few warnings, which are the ones that explain the rest.
func (r *run) warn(format string, args ...any) {
	const most = 10
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.record.Warnings) < most {
		r.record.Warnings = append(r.record.Warnings, fmt.Sprintf(format, args...))
	}
}

func (r *run) say(format string, args ...any) {
	if r.Progress != nil {
		fmt.Fprintf(r.Progress, format+"\n", args...)
	}
}

func (r *run) showProgress(ctx context.Context) {
	const every = 10 * time.Second
	for at := -r.plan.Warmup + every; r.sleepUntil(ctx, at-r.plan.Chain.Interval/10); at = max(at, r.now().Truncate(every)) + every {
		states := make(map[record.State]int)
		lowest := ^uint32(0)
		highest := uint32(0)
		for _, m := range r.members {
			last := m.lastStep()
			if !m.Honest() {
				continue
			}
			states[last.State]++
			if last.State == record.Live {
				lowest, highest = min(lowest, last.Height), max(highest, last.Height)
			}
		}
		r.say("%5.0f s: %d live at %d to %d, %d syncing, %d down", at.Seconds(), states[record.Live], min(lowest, highest), highest,
			states[record.Syncing]+states[record.Unwinding], states[record.Down])
	}
}
