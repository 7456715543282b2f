// Command audit holds a real devnet to docs/promises.md from the outside.
//
// It records what clients send and get back while nodes fail and the chain
// reorganises, and then checks the record against its own replay of the chain.
// It was written from the documents, and shares no code with the node.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

type options struct {
	keep, badSigner, powerCuts, amid, stream bool
	damages, cutOffs                         bool
	tessel, dir, saved, spillAt              string
	seed                                     uint64
	nodes, clients, blockBytes, history, lag int
	largestValue, floods, followers          int
	faults, interval, gap, catchUp           time.Duration
}

type member struct {
	RPC, Datadir string
	Submit       string // the URL of its --submit port, if the audit started it with one
	Pid          int
	Command      []string
}

type run struct {
	options
	net struct { // devnet.json
		Genesis   string
		Sequencer struct{ RPC string }
		Nodes     []member
	}

	mu  sync.Mutex
	rec record

	witnessing sync.Mutex
	witnessed  sync.Map // hashes of the blocks in rec
}

func main() {
	var o options
	flag.StringVar(&o.tessel, "tessel", "", "the program to audit (default: build ./cmd/tessel)")
	flag.Uint64Var(&o.seed, "seed", 1, "decides the blocks, the faults and the queries, though not their timing")
	flag.IntVar(&o.nodes, "nodes", 5, "how many nodes; the last is spared all faults")
	flag.IntVar(&o.clients, "clients", 2, "clients of each node")
	flag.IntVar(&o.blockBytes, "block-bytes", 4096, "the size of a block")
	flag.IntVar(&o.history, "history", 40, "blocks signed before the nodes start")
	flag.IntVar(&o.lag, "finality-lag", 20, "blocks by which finality trails the tip")
	flag.IntVar(&o.largestValue, "largest-value", 1<<16, "the most bytes in a value that the audit writes")
	flag.DurationVar(&o.faults, "for", 45*time.Second, "how long faults go on")
	flag.DurationVar(&o.catchUp, "catch-up", catchUpMs*time.Millisecond, "how long a node has to reach the tip, for a long --history; clients go on for that long after the faults")
	flag.IntVar(&o.floods, "floods", 0, "further clients, which send batches and pipelined queries as fast as they can")
	flag.IntVar(&o.followers, "followers", 0, "further clients, which move between nodes, resume a subscription to changes and query with minHeight")
	// Each switch below adds a kind of fault or load, and so finds bugs that a plain run cannot;
	// how many was not measured. --damage is off because a damaged node may refuse and fetch
	// again, which weakens other checks. Turn it on after a change to storage or recovery. See
	// journal/damaged-files.md.
	flag.BoolVar(&o.damages, "damage", false, "also delete, cut short, corrupt and replace the files of nodes, both stopped and running")
	// Off because it needs root. Turn it on after a change to peers or liveness. See
	// journal/liveness.md.
	flag.BoolVar(&o.cutOffs, "cut-offs", false, "also cut nodes off from their peers, one way or both (needs Linux, root and unshare -n)")
	// Off because it needs root. Turn it on after a change to what is synced, or when. See
	// journal/block-store.md.
	flag.BoolVar(&o.powerCuts, "power-cuts", false, "put nodes on disks that lose power, fail and fill (needs Linux and root)")
	flag.StringVar(&o.spillAt, "spill-at", "", "give nodes this --memory, and aim faults at the windows that they spill to disk; needs a long --history")
	flag.DurationVar(&o.interval, "interval", 500*time.Millisecond, "the time between blocks")
	flag.DurationVar(&o.gap, "gap", 20*time.Millisecond, "a client's mean wait between queries")
	// These two are off because they replace the devnet. Turn them on after a change to validity,
	// fork choice or finality. See journal/moving-the-head.md.
	flag.BoolVar(&o.badSigner, "bad-signer", false, "in place of a devnet, sign forks, invalid blocks and conflicting finality")
	flag.BoolVar(&o.amid, "amid", false, "with --bad-signer, also trickle and falsify chunks, and strike amid blocks and backlogs")
	// Off, as in a sequencer. Turn it on after a change to segments. See journal/streaming.md.
	flag.BoolVar(&o.stream, "stream", false, "have the sequencer stream its blocks, and with --bad-signer misbehave in doing so; a devnet's are applied early only from about --block-bytes 100000")
	flag.StringVar(&o.saved, "check", "", "check this record instead of making one")
	// Off to spare the disk. Turn it on to study a run that passed. It has no journal entry.
	flag.BoolVar(&o.keep, "keep", false, "keep the record and the logs of a clean run too")
	flag.Parse()

	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	if err := o.audit(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func (o options) audit(ctx context.Context) (err error) {
	if o.saved != "" {
		rec, err := load(o.saved)
		if err != nil {
			return err
		}
		return check(rec).report(os.Stdout)
	}
	if o.dir, err = os.MkdirTemp("", "tessel-audit-"); err != nil {
		return err
	}
	defer func() {
		if err != nil || o.keep {
			fmt.Println("The evidence is in", o.dir)
		} else {
			err = os.RemoveAll(o.dir)
		}
	}()
	if o.tessel == "" {
		o.tessel = filepath.Join(o.dir, "tessel")
		if out, err := exec.Command("go", "build", "-o", o.tessel, "./cmd/tessel").CombinedOutput(); err != nil {
			return fmt.Errorf("building the node: %w: %s", err, out)
		}
	}
	if o.cutOffs {
		if err := prepareCuts(); err != nil {
			return err
		}
	}
	if o.badSigner {
		return o.tell(ctx)
	}
	rec, err := o.record(ctx)
	if rec == nil {
		return err
	}
	fmt.Println("Recorded until", clock(now()))
	if err = errors.Join(err, check(rec).report(os.Stdout)); err == nil && !o.keep {
		return nil
	}
	return errors.Join(err, rec.save(filepath.Join(o.dir, "record.json.gz")))
}

func (o options) record(ctx context.Context) (_ *record, err error) {
	r := &run{options: o, rec: record{Seed: o.seed, FinalityLag: int64(o.lag),
		History: int64(o.history), CatchUpMs: o.catchUp.Milliseconds(), AimedAtSpills: o.spillAt != ""}}
	dir, started := filepath.Join(o.dir, "devnet"), now()
	devnet := exec.Command(o.tessel, "devnet", "--dir", dir, "--nodes", fmt.Sprint(o.nodes), "--seed", fmt.Sprint(o.seed),
		"--history", fmt.Sprint(o.history), "--block-bytes", fmt.Sprint(o.blockBytes),
		"--finality-lag", fmt.Sprint(o.lag), "--interval", o.interval.String())
	if o.stream {
		devnet.Args = append(devnet.Args, "--stream")
	}
	devnet.Stderr = os.Stderr
	if err := devnet.Start(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, stopWithin(devnet, time.Minute)) }()
	for readJSON(filepath.Join(dir, "devnet.json"), &r.net) != nil {
		if !sleep(ctx, 20*time.Millisecond) || now()-started > 120_000 {
			return nil, errors.New("the devnet did not start")
		}
	}
	if err := readJSON(r.net.Genesis, &r.rec.Genesis); err != nil {
		return nil, err
	}
	_, tip := statusOf(r.net.Sequencer.RPC)
	r.witness(tip.Head.Hash, r.net.Sequencer.RPC)
	if len(r.rec.Blocks) == 0 {
		return nil, errors.New("the sequencer serves no block")
	}
	return &r.rec, errors.Join(r.drive(ctx, started), ctx.Err())
}

// stopWithin ends a command with SIGTERM, and kills it if it does not obey in time.
func stopWithin(cmd *exec.Cmd, limit time.Duration) error {
	_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
	killer := time.AfterFunc(limit, func() { _ = cmd.Process.Kill() })
	_ = cmd.Wait() // the nodes' exits are judged one by one
	if !killer.Stop() {
		return fmt.Errorf("%s was still running %v after SIGTERM", cmd.Path, limit)
	}
	return nil
}

// drive runs the clients and the faults, and ends every node.
func (r *run) drive(ctx context.Context, started int64) error {
	faulty, endFaults := context.WithTimeout(ctx, r.faults)
	defer endFaults()
	loaded, endLoad := context.WithTimeout(ctx, r.faults+r.catchUp+2*time.Second)
	defer endLoad()
	var streams uint64
	dice := func() *rand.Rand { streams++; return rand.New(rand.NewPCG(r.seed, streams)) }
	var group sync.WaitGroup
	follow := func(node int, url string, opened func()) {
		for sleep(loaded, 20*time.Millisecond) {
			r.subscribe(loaded, node, url, opened)
		}
	}
	orders := dice()
	// Orders wait until every block is being recorded, or a reorg could remove one unseen.
	group.Go(func() {
		follow(-1, r.net.Sequencer.RPC, sync.OnceFunc(func() {
			_, tip := statusOf(r.net.Sequencer.RPC)
			r.witness(tip.Head.Hash, r.net.Sequencer.RPC)
			group.Go(func() { r.direct(faulty, orders) })
		}))
	})
	victims, errs := make([]*victim, r.nodes), make([]error, r.nodes)
	for i, node := range r.net.Nodes {
		v := &victim{run: r, index: i, rng: dice()}
		v.process, _ = os.FindProcess(node.Pid) // cannot fail on Unix
		v.begin(&life{Node: i, Start: started, Disk: "wiped", settings: settings{History: int64(min(i, 1)) * defaultHistory, MaxHeadAge: defaultHeadAge}})
		victims[i] = v
		if i < r.nodes-1 {
			group.Go(func() { errs[i] = v.torment(faulty) })
		}
		group.Go(func() { follow(i, node.RPC, func() {}) })
		for range r.clients {
			rng := dice()
			group.Go(func() { r.query(loaded, i, rng) })
		}
	}
	for range r.floods {
		rng := dice()
		group.Go(func() { r.flood(loaded, rng) })
	}
	for range r.followers {
		moves, asks := dice(), dice()
		group.Go(func() { r.followChanges(loaded, moves) })
		group.Go(func() { r.queryAhead(loaded, asks) })
	}
	<-loaded.Done()
	ended := now()
	group.Wait()
	for _, v := range victims {
		group.Go(func() { v.sweep(ctx) })
	}
	group.Wait()
	_, tip := statusOf(r.net.Sequencer.RPC)
	r.witness(tip.Head.Hash, r.net.Sequencer.RPC)
	if len(r.rec.Orders) == 0 {
		errs = append(errs, errors.New("the sequencer was given no orders"))
	}
	for _, v := range victims {
		errs = append(errs, v.strike("stop"))
		v.life.End = min(v.life.End, ended)
		if v.disk != "" {
			errs = append(errs, v.disk.unmount())
		}
	}
	return errors.Join(errs...)
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}
