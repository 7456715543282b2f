// Command tessel-lab runs experiments on a Tessel network, simulated or real,
// and holds the nodes to their promises. docs/lab.md describes it.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tessel-network/tessel/internal/util/version"
)

// commands is the whole command line.
type commands struct {
	Run       runCommand       `cmd:"" help:"Run a scenario. Exits non-zero on a broken promise or a missed limit."`
	Report    reportCommand    `cmd:"" help:"Judge a record, or merge and judge those of many hosts."`
	Compare   compareCommand   `cmd:"" help:"Plot the tip lag of several records together."`
	Node      nodeCommand      `cmd:"" hidden:""`
	Swarm     swarmCommand     `cmd:"" help:"Run many small random scenarios on the real stores, looking for a broken promise."`
	Worlds    worldsCommand    `cmd:"" help:"Run random feasible networks and chains, and score each against what its links allow."`
	Calibrate calibrateCommand `cmd:"" help:"Compare the simulated transport with real QUIC on emulated links."`

	Version kong.VersionFlag `help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // so that a second signal kills at once
	if err := run(ctx, os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "tessel-lab:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string, out io.Writer) error {
	if len(args) == 0 {
		args = []string{"--help"}
	}
	parser := kong.Must(new(commands),
		kong.Name("tessel-lab"),
		kong.Description("Experiments on a Tessel network. To try one, run: tessel-lab run scenarios/tip-48.yaml"),
		kong.Vars{"version": "tessel-lab " + version.String()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, WrapUpperBound: 110}),
		kong.Writers(out, os.Stderr),
		kong.BindFor(ctx),
		kong.BindFor(out),
	)
	command, err := parser.Parse(args)
	if err != nil {
		return fmt.Errorf("%w (see --help)", err)
	}
	return command.Run()
}
