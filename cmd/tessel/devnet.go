package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/devnet"
)

type devnetCommand struct {
	Nodes   int    `default:"8" help:"How many node processes to start. The first is an archive."`
	Signers int    `default:"1" help:"1, or 3 or 5 for a group of signers, each a process with a node of its own."`
	Dir     string `default:"devnet" help:"Where to keep the network. One that is there already carries on."`
	// Fresh is for starting over, and off because it deletes data. No gain was measured, and it
	// has no journal entry.
	Fresh      bool          `help:"Discard the network that is in the directory."`
	History    uint64        `placeholder:"BLOCKS" help:"First generate this many blocks of history, of about 76 kB each."`
	BlockBytes int           `default:"65536" help:"The size of each new block, up to 1048576."`
	Interval   time.Duration `default:"2s" help:"The time between blocks."`
	// Stream cut the lag of full blocks at p99 from 345 ms to 161, on 100 real machines. It is off
	// because it costs copies and CPU, and gains little with the devnet's small blocks. Turn it on
	// to try what a streaming sequencer does. See journal/streaming.md.
	Stream      bool   `help:"Publish each block in segments while it is being built."`
	FinalityLag uint64 `default:"900" help:"How many blocks finality trails the tip by."`
	Seed        uint64 `default:"1" help:"Decides the keys and the contents of the blocks."`
}

func (*devnetCommand) Help() string {
	return "Nothing leaves this machine. Ctrl-C stops everything; a node that you kill stays down, " +
		"and DIR/devnet.json has the command that starts it again."
}

// Validate is called by the parser.
func (c *devnetCommand) Validate() error {
	const leastBytes = chain.BodyOverheadBytes + chain.TransactionOverheadBytes
	switch {
	case c.Signers != 1 && c.Signers != 3 && c.Signers != 5:
		return fmt.Errorf("--signers must be 1, 3 or 5")
	case c.Nodes < 1 || c.Nodes > devnet.MaxNodes-c.members():
		return fmt.Errorf("--nodes must be from 1 to %d", devnet.MaxNodes-c.members())
	case c.BlockBytes < leastBytes || c.BlockBytes > chain.MaxPayloadBytes:
		return fmt.Errorf("--block-bytes must be from %d to %d", leastBytes, chain.MaxPayloadBytes)
	case c.Interval < time.Millisecond:
		return fmt.Errorf("--interval must be at least 1ms")
	}
	return nil
}

// members is the size of the group, or zero.
func (c *devnetCommand) members() int {
	if c.Signers == 1 {
		return 0
	}
	return c.Signers
}

// devnetSignerCommand is how a devnet starts a member of its group.
type devnetSignerCommand struct {
	Settings string `arg:"" type:"path" help:"The file that the devnet wrote for it."`
}

func (c *devnetSignerCommand) Run(ctx context.Context, out io.Writer) error {
	return devnet.RunSigner(ctx, c.Settings, out)
}

func (c *devnetCommand) Run(ctx context.Context, out io.Writer) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, stop := devnet.UntilHangup(ctx)
	defer stop()
	return devnet.Run(ctx, devnet.Config{
		Nodes:       c.Nodes,
		Signers:     c.members(),
		Dir:         c.Dir,
		Fresh:       c.Fresh,
		History:     c.History,
		BlockBytes:  c.BlockBytes,
		Interval:    c.Interval,
		Stream:      c.Stream,
		FinalityLag: c.FinalityLag,
		Seed:        c.Seed,
		Program:     program,
		Out:         out,
	})
}
