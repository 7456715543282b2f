// Command tessel runs a Tessel node or a development network, and looks after
// a node that is running.
package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/libp2p/go-libp2p/gologshim"

	"github.com/tessel-network/tessel/internal/util/version"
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

	Rules rulesCommand `cmd:"" group:"Change a network's keys" help:"Make, sign, publish or show a rules record."`

	Snapshot snapshotCommand `cmd:"" group:"Move a state in or out" help:"Build a state file from keys and values, or save a node's state as one."`

	Group        groupCommand        `cmd:"" group:"Look after a group of signers" help:"Show a group, pass on its lead, or add or remove a member."`
	DevnetSigner devnetSignerCommand `cmd:"" hidden:"" help:"Run one signer of a devnet."`

	Completion completionCommand `cmd:"" group:"Shell" help:"Print the script that completes commands and flags."`

	Version kong.VersionFlag `help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // so that a second signal kills at once
	// The library's warning would break a JSON log. The node gives its own.
	_ = os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	if os.Getenv("GOLOG_LOG_LEVEL") == "" { // libp2p's own log would break it too
		gologshim.SetDefaultHandler(slog.DiscardHandler)
	}
	args := asFlags(os.Args[1:])
	stderr := &logWriter{out: os.Stderr}
	os.Exit(finish(run(ctx, args, os.Stdout, stderr), args, stderr))
}

// finish writes the last lines, and returns the exit code. Only a node gives up on their
// reader, since its supervisor must be able to restart it.
func finish(err error, args []string, stderr *logWriter) int {
	defer stderr.Flush()
	switch {
	case err == nil:
		return 0
	case args[0] != "node":
		return reportFailure(err, args, stderr.out)
	}
	stderr.MakeWay()
	return reportFailure(err, args, stderr)
}

// asFlags accepts `help [COMMAND]` and `version`, which people try first.
func asFlags(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help" || args[0] == "version":
		return append(slices.Clone(args[1:]), "--"+args[0])
	}
	return args
}

// run gives a command's Run method its choice of the context, the output, the log's writer, the
// parsed command line and the sources of its settings.
func run(ctx context.Context, args []string, out io.Writer, stderr *logWriter) error {
	sources := new(sources)
	parser := kong.Must(new(commands),
		kong.Name("tessel"),
		kong.Description("A full node for the Tessel chain. To try one out, run: tessel devnet"),
		kong.Vars{"version": "tessel " + version.String()},
		defaults,
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 110}),
		kong.Writers(out, os.Stderr),
		kong.Resolvers(sources),
		lists(),
		decimals(),
		kong.Bind(sources, stderr),
		kong.BindFor(ctx),
		kong.BindFor(out),
	)
	command, err := parser.Parse(args)
	if sources.err != nil {
		return settingsError{sources.err}
	} else if err != nil {
		return sources.blame(err, " (see --help)")
	}
	return command.Run()
}
