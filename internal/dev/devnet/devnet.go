// Package devnet runs a whole network on loopback: the development sequencer
// with a node of its own in this process, and the other nodes as children.
// With a group, each signer is a child too, and this process signs only finality.
package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/devseq"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/units"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
)

// loopback is all that a devnet's nodes may dial.
const loopback = "127.0.0.0/8"

// Config is the flags of `tessel devnet`.
type Config struct {
	Nodes      int
	Signers    int // of a group; zero means a lone sequencer
	Dir        string
	Fresh      bool
	History    uint64
	BlockBytes int
	Interval   time.Duration
	// Off by default: see sequencer.Config.Stream and journal/streaming.md.
	Stream      bool
	FinalityLag uint64
	Seed        uint64
	Program     string // the tessel executable
	Out         io.Writer
}

type devnet struct {
	Config
	dir      *directory
	network  refchain.Network
	ports    ports
	own      *node.Node
	current  atomic.Pointer[devseq.Sequencer]
	children []*child

	// Of a group:
	members   []*child
	signers   []Signer
	forwardTo atomic.Pointer[[]*client.Client]
}

// Run returns once ctx has ended, or something has failed, and all has stopped.
func Run(ctx context.Context, cfg Config) error {
	dir, err := openDirectory(cfg.Dir, cfg.Fresh)
	if err != nil {
		return err
	}
	defer dir.close()
	d := &devnet{Config: cfg, dir: dir}
	d.network, err = dir.network(cfg)
	if err != nil {
		return err
	}
	log, err := dir.openLog("sequencer")
	if err != nil {
		return err
	}
	defer log.Close()
	if err := d.startOwnNode(log); err != nil {
		return fmt.Errorf("starting the sequencer's node: %w", err)
	}
	err = d.sequence(ctx)
	if ctx.Err() != nil {
		err = nil // whatever was under way was cut short on request
	}
	err = errors.Join(d.own.Close(), err)
	if sequencer := d.current.Load(); sequencer != nil {
		err = errors.Join(err, sequencer.Close())
	}
	return err
}

// startOwnNode also settles the ports: of two devnets that find the same ones
// free, only one gets the sequencer's.
func (d *devnet) startOwnNode(log *os.File) (err error) {
	methods := devseq.Methods(d.current.Load)
	if d.Signers > 0 {
		methods = devseq.Forwarded(&d.forwardTo)
	}
	methods["tessel_sendTransaction"] = devseq.SendTransaction(methods["dev_put"])
	for d.ports = range freePorts(d.Nodes, d.Signers) {
		d.own, err = node.Start(seams.With(node.Config{
			Genesis:     d.network.Genesis,
			DataDir:     d.dir.path("sequencer", "node"),
			Listen:      d.ports.listen(sequencerIndex),
			RPC:         d.ports.rpc(sequencerIndex),
			AdminSocket: d.adminSocket(),
			AllowNet:    []netip.Prefix{netip.MustParsePrefix(loopback)},
			History:     node.AllHistory,
			Log:         slog.New(slog.NewTextHandler(log, nil)),
		}, seams.Seams{Methods: methods}))
		if !errors.Is(err, syscall.EADDRINUSE) {
			return err
		}
	}
	return errors.New("no run of loopback ports is free")
}

// adminSocket is where the sequencer hands its work to its own node.
func (d *devnet) adminSocket() string { return d.dir.path("sequencer", "node", "admin.sock") }

func (d *devnet) sequence(ctx context.Context) error {
	own := client.NewAdmin(d.adminSocket())
	defer own.Close()
	founded, err := d.isFounded()
	if err == nil && !founded {
		err = d.openSequencer(ctx, own)
	}
	if err != nil {
		return err
	}
	defer d.stopChildren()
	if d.Signers == 0 {
		sequencer := d.current.Load()
		return d.runNodes(ctx, func() chain.Ref { return sequencer.Head().Ref() }, sequencer.Run)
	}
	if err = d.startSigners(ctx); err == nil && !founded {
		err = errors.Join(d.current.Swap(nil).Close(), d.found(ctx))
	}
	if err != nil {
		return err
	}
	return d.runNodes(ctx, func() chain.Ref { return d.own.Status().Head }, func(ctx context.Context) error { return d.certify(ctx, own) })
}

// openSequencer starts the lone sequencer, which also makes the history from which a new group carries on.
func (d *devnet) openSequencer(ctx context.Context, own *client.Client) error {
	sequencer, err := devseq.Open(ctx, devseq.Config{
		Network: d.network, Keys: seal.KeysIn(d.dir.path("keys")), Seed: d.Seed, BlockBytes: d.BlockBytes, Interval: d.Interval, FinalityLag: d.FinalityLag,
		Stream: d.Stream, FS: vfs.Default, Dir: d.dir.path("sequencer", "scratch"),
	}, own)
	if err != nil {
		return err
	}
	d.current.Store(sequencer)
	return d.generate(ctx, sequencer)
}

// runNodes starts the nodes, and reports on them until work returns.
func (d *devnet) runNodes(ctx context.Context, tip func() chain.Ref, work func(context.Context) error) error {
	if err := d.startChildren(ctx); err != nil {
		return err
	}
	if err := d.describe(); err != nil {
		return err
	}
	d.welcome()
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { d.watch(ctx, tip) })
	defer watching.Wait()
	defer cancel()
	return work(ctx)
}

func (d *devnet) generate(ctx context.Context, sequencer *devseq.Sequencer) error {
	head := sequencer.Head().Height
	if head > 0 {
		fmt.Fprintf(d.Out, "Carrying on from block %s in %s. --fresh starts anew.\n", units.Count(head), d.Dir)
	}
	if head >= d.History {
		return nil
	}
	var printed time.Time
	return sequencer.Generate(ctx, d.History, func(height uint64) {
		if time.Since(printed) > 2*time.Second || height == d.History {
			printed = time.Now()
			fmt.Fprintf(d.Out, "Generating history: %s of %s blocks\n", units.Count(height), units.Count(d.History))
		}
	})
}
