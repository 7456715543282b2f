package main

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/engineapi"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/group"
)

type finalizeCommand struct {
	service
	From    cli.URL `required:"" placeholder:"URL" help:"The JSON-RPC of a client of this chain that derives it from the parent chain."`
	Signers string  `required:"" type:"path" placeholder:"DIR" help:"What 'tessel group --dir' takes: DIR/group of a member on this machine, or DIR/journal of a lone signer."`
	// Off by default: see engineapi.Finalizer.Trail.
	Trail uint64 `placeholder:"BLOCKS" help:"For a chain with no parent chain: certify the block so far below the client's head. It can then never be unwound."`
}

func (*finalizeCommand) Help() string {
	return "It certifies the block that the client calls finalized, once it has checked that Tessel's chain carries just that. At a mismatch it stops, with 78. " + settingsHelp
}

func (c *finalizeCommand) Run(ctx context.Context, from *cli.Sources, stderr *cli.LogWriter) error {
	log, err := c.Start(from, stderr)
	if err != nil {
		return err
	}
	genesis, err := cli.ReadGenesis(c.Genesis)
	if err != nil {
		return from.Blame(err, "")
	}
	keys, err := c.keys(genesis, genesis.FinalityKey)
	if err != nil {
		return from.Blame(err, "")
	}
	source, err := engineapi.Dial(c.From.String())
	if err != nil {
		return from.Blame(err, "")
	}
	f := &engineapi.Finalizer{Genesis: genesis, Source: source, Node: client.New(c.Node.String()), Trail: c.Trail, Log: log,
		Watcher: seal.Watcher{Network: genesis.Network(), Key: keys()[0], Keys: keys, Settler: group.At(c.Signers), Dir: c.Dir}}
	certified := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessel_signer_certified_height", Help: "The highest block that the node knows to be final."},
		func() float64 { return float64(f.Certified()) })
	if err := c.monitor(ctx, f.Ready, certified); err != nil {
		return err
	}
	log.Info("started", "dir", c.Dir, "node", f.Node)
	return f.Run(ctx)
}
