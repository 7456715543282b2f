// Command tessel runs a Tessel node or a development network, and looks after
// a node that is running.
package main

import (
	"log/slog"
	"os"
	"syscall"

	"github.com/libp2p/go-libp2p/gologshim"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/migrate"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/node"
)

// commands is the whole command line.
type commands struct {
	Node   nodeCommand   `cmd:"" group:"Run" help:"Run a full node."`
	Devnet devnetCommand `cmd:"" group:"Run" help:"Run a sequencer and a network of nodes on this machine."`
	Config configCommand `cmd:"" group:"Run" help:"Print the settings that a node would run with."`

	Status statusCommand `cmd:"" group:"Look after a running node" help:"Show what a node is doing, and how far it has synced."`
	Doctor doctorCommand `cmd:"" group:"Look after a running node" help:"Say why a node is behind, lonely or down."`
	Peers  peersCommand  `cmd:"" group:"Look after a running node" help:"List a node's peers, or add, remove or ban one."`
	Get    getCommand    `cmd:"" group:"Look after a running node" help:"Read values, and check their proofs."`

	DB dbCommand `cmd:"" name:"db" group:"Look after a stopped node" help:"Measure, check, unwind, export or import a data directory."`

	Keygen  keygenCommand  `cmd:"" group:"Launch a network" help:"Make a signing key."`
	Genesis genesisCommand `cmd:"" group:"Launch a network" help:"Write the genesis file of a new chain, or of one that moves here."`

	Crawl crawlCommand `cmd:"" group:"Look at a network" help:"Count its nodes, with their versions, rules and heights."`

	Rules rulesCommand `cmd:"" group:"Change a network's keys" help:"Make, sign, publish or show a rules record."`

	Snapshot snapshotCommand `cmd:"" group:"Move a state in or out" help:"Build a state file from keys and values, or save a node's state as one."`

	Group        groupCommand        `cmd:"" group:"Look after a group of signers" help:"Show a group, pass on its lead, or add or remove a member."`
	DevnetSigner devnetSignerCommand `cmd:"" hidden:"" help:"Run one signer of a devnet."`

	Completion completionCommand `cmd:"" group:"Shell" help:"Print the script that completes commands and flags."`
}

var program = cli.Program{
	Name:        "tessel",
	Description: "A full node for the Tessel chain. To try one out, run: tessel devnet",
	Service:     "node",
	Lister:      "tessel config",
	Vars:        defaults,
	Exits: []cli.Exit{
		{Causes: []error{syscall.ENOSPC, syscall.EDQUOT}, Code: cli.ExitDiskFull, Advice: "Free some space, and start it again; --history keeps fewer blocks."},
		{Causes: []error{syscall.EIO, syscall.EROFS, outage.Err}, Code: cli.ExitDiskError, Advice: "Check the disk and how it is mounted, and then run `tessel db check`."},
		{Causes: []error{blockstore.ErrLocked}, Code: cli.ExitInUse},
	},
	SettingsErrors: []error{node.ErrConfig, blockstore.ErrIncompatible, statedb.ErrFormat, statedb.ErrOtherChain, migrate.ErrPending},
}

func main() {
	// The library's warning would break a JSON log. The node gives its own.
	_ = os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	if os.Getenv("GOLOG_LOG_LEVEL") == "" { // libp2p's own log would break it too
		gologshim.SetDefaultHandler(slog.DiscardHandler)
	}
	program.Main(new(commands))
}
