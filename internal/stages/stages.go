// Package stages is the one owner of a node's head. The relay, catch-up and RPC all
// hand it signed data, which then takes one way:
//
//	offer.go     keep what is new and not ruled out
//	finality.go  link headers to certificates, from the top down
//	save.go      make it durable, many arrivals to one fsync
//	apply.go     check every rule and root, and move the head
//	speculate.go begin on that while a block is still being built, or arriving
//	replay.go    do that for final blocks, in windows that grow with the state
//	rival.go     do it for another branch, out of sight and while it arrives
//	mode.go      decide whether queries may be answered
//	view.go      publish the result to other goroutines
//
// missing.go says what to ask peers for, and read.go what to give them.
// recover.go, snapshot.go and mend.go find a footing after a crash, with no
// state, and after damage on disk; skip.go does so when the next block is not to
// be had. salvage.go keeps what is sound of a damaged state. scrub.go looks for
// damage in old blocks, and repair.go fills the gaps.
//
// Stages is a policy: its methods are called on the policies' goroutine and
// never block. Each event changes some facts and then calls react, which starts
// whatever work those facts now allow. Other goroutines use the View.
package stages

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/forkchoice"
	"github.com/tessel-network/tessel/internal/machine"
)

type node = forkchoice.Node[notes]

// notes are what the stages know about one block.
type notes struct {
	writes   uint32           // as its body declares, if that has been seen
	held     blockstore.Parts // saved or being saved
	saved    blockstore.Parts
	checking bool // a job is checking the rules that need no state
	checked  bool
	final    bool
}

// Stages takes blocks from arrival to the head.
type Stages struct {
	env     machine.Env
	store   Store
	state   State
	log     *slog.Logger
	config  Config
	genesis *chain.Block
	view    *View
	ctx     context.Context
	stop    context.CancelFunc

	tree *forkchoice.Tree[notes]
	// at is the block that the state is at, and head the one that is published.
	// They differ while at waits for its fsync, or after finality has ruled it out.
	at, head *node
	recent   []*chain.Header // from the root to the head; shared with the View
	far      *chain.Header   // the best header for which there was no room

	progress blockstore.Progress // as it will next be saved
	durable  blockstore.Progress // as it was last saved
	halt     string              // why, if the node is halted
	failed   error

	finality   finality
	saver      saver
	applier    applier
	rivalry    rivalry
	speculator speculator
	replayer   replayer
	footing    footing
	snapshot   *snapshot // nil unless the state is being fetched
	mending    mending
	repairer   repairer
	scrubber   scrubber
	skipper    skipper
	wanting    wanting
	liveness   liveness
	counters   Counters

	listeners []Listener
	news      []func(Listener)
	telling   bool // a timer will deliver the news
}

// New recovers from the store and the state, blocking while it reads them, and
// starts work through env, whose Now must be safe for concurrent use.
func New(env machine.Env, store Store, state State, log *slog.Logger, config Config) (*Stages, error) {
	config.MaxHeadAge = cmp.Or(config.MaxHeadAge, time.Minute)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 64<<20)
	config.WindowHeaders = max(cmp.Or(config.WindowHeaders, max(1<<16, 6*state.WindowBytes()/usualBlockBytes)), 4*tipBlocks)
	s := &Stages{env: env, store: store, state: state, log: log, config: config, genesis: config.Genesis.Block()}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.view = &View{store: store, state: state, genesis: s.genesis, now: env.Now, maxHeadAge: config.MaxHeadAge, patience: config.ReaderPatience, recovered: make(chan struct{})}
	s.liveness.start = env.Now()
	s.tree = forkchoice.New[notes](s.genesis.Header)
	s.reroot(s.genesis.Header)
	if err := s.recover(); err != nil {
		s.stop()
		return nil, err
	}
	s.react()
	s.watchAge()
	return s, nil
}

// Stop interrupts a long replay so that the node can stop. Any goroutine may
// call it. Close the store and the state once the Env's jobs have ended.
func (s *Stages) Stop() { s.stop() }

// Listen adds a listener.
func (s *Stages) Listen(l Listener) { s.listeners = append(s.listeners, l) }

// View is the face of the stages that any goroutine may use.
func (s *Stages) View() *View { return s.view }

// Head is the last block that is signed, saved and root-checked.
func (s *Stages) Head() *chain.Header { return s.view.latest.Load().Head }

// Finalized is the highest final block that has been applied.
func (s *Stages) Finalized() *chain.Header { return s.view.latest.Load().Finalized }

// Best is the tip of the chain that the node offers to peers: the best header in
// memory if that follows the head, and otherwise the head. A heavier rival may be
// withheld, and must not hide the chain that the node does have.
func (s *Stages) Best() *chain.Header { return s.offered().Header }

func (s *Stages) offered() *node {
	if s.head.Dead() || s.tree.OnBest(s.head) {
		return s.tree.Best()
	}
	return s.head
}

// Certificate is the highest that has been offered, or nil.
func (s *Stages) Certificate() *chain.Certificate { return s.progress.Certificate }

// Status is the same as View().Status().
func (s *Stages) Status() Status { return s.view.Status() }

// Header finds a header in memory, on any branch, or returns nil. Memory holds
// all from the finalized block up, except deep in catch-up.
func (s *Stages) Header(block chain.Ref) *chain.Header {
	if n := s.tree.Get(block); n != nil {
		return n.Header
	}
	return nil
}

// react follows an event that came through one of the exported methods.
func (s *Stages) react() {
	s.work()
	if !s.telling {
		s.telling = true
		s.env.After(0, func() {
			s.telling = false
			s.deliver()
		})
	}
}

// work starts whatever can be started, and publishes the outcome.
func (s *Stages) work() {
	if !s.stopped() {
		s.hearOfDamage()
		s.findFooting()
		s.finishSnapshot()
		s.moveOn()
		s.regainHead()
		s.loadFinal()
		s.watchNextBlock()
		s.repair()
		s.save()
		s.scrub()
		s.tidy()
		s.watchRivals()
		s.noteRecovered()
		s.salvageNext() // last, as it would always keep the others waiting for the state
	}
	s.publish()
}

func (s *Stages) stopped() bool { return s.failed != nil || s.ctx.Err() != nil }

// do runs a job, and reacts to what its done has changed.
func (s *Stages) do(queue machine.Queue, cost machine.Cost, run, done func()) {
	s.env.Do(machine.Job{Queue: queue, Cost: cost, Run: run}, func() { s.resume(done) })
}

// after sets a timer, and reacts to what f has changed.
func (s *Stages) after(d time.Duration, f func()) machine.Timer {
	return s.env.After(d, func() { s.resume(f) })
}

func (s *Stages) resume(f func()) {
	if !s.stopped() {
		f()
		s.work()
		s.deliver()
	}
}

// tell queues news for the listeners, who must not hear it in mid-change.
func (s *Stages) tell(news func(Listener)) { s.news = append(s.news, news) }

func (s *Stages) deliver() {
	news := s.news
	s.news = nil
	for _, item := range news {
		for _, l := range s.listeners {
			item(l)
		}
	}
	for _, l := range s.listeners {
		if l.Changed != nil {
			l.Changed()
		}
	}
}

// fail stops the stages for good. After a failed write nothing is known about
// what is on disk, so trying again could only report as saved what is not.
func (s *Stages) fail(err error) {
	if s.failed != nil || errors.Is(err, context.Canceled) {
		return
	}
	s.failed = err
	s.markRecovered()
	s.tell(func(l Listener) {
		if l.Fatal != nil {
			l.Fatal(err)
		}
	})
}
