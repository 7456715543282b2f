// Package cli is what Tessel's programs have in common: where settings come from, the log, and the exit codes.
package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tessel-network/tessel/internal/util/version"
)

// Program describes a command line.
type Program struct {
	Name, Description string
	// Service is the one command that runs until it is stopped, and whose flags are the settings of all.
	// If it is empty, each command is a service with settings of its own.
	Service string
	// Lister is the command line that lists the settings, if that is not --help.
	Lister string
	Vars   kong.Vars
	// Exits go before those that all programs have, and SettingsErrors count as BadSettings.
	Exits          []Exit
	SettingsErrors []error
}

// Main runs the command that the arguments name, and exits. Commands points to kong's grammar.
func (p Program) Main(commands any) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // so that a second signal kills at once
	args, stderr := p.asFlags(os.Args[1:]), &LogWriter{Out: os.Stderr}
	os.Exit(p.Finish(p.Run(ctx, commands, args, os.Stdout, stderr), args, stderr))
}

// asFlags accepts `help [COMMAND]` and `version`, which people try first.
func (p Program) asFlags(args []string) []string {
	switch {
	case len(args) == 0 && p.Service != "":
		return []string{"--help"}
	case len(args) > 0 && (args[0] == "help" || args[0] == "version"):
		return append(slices.Clone(args[1:]), "--"+args[0])
	}
	return args
}

// Run gives a command's Run method its choice of the context, the output, the log's writer, the
// parsed command line and the sources of its settings.
func (p Program) Run(ctx context.Context, commands any, args []string, out io.Writer, stderr *LogWriter) error {
	sources := &Sources{program: p}
	parser := kong.Must(commands,
		kong.Name(p.Name),
		kong.Description(p.Description),
		kong.Embed(new(struct {
			Version kong.VersionFlag `help:"Print the version."`
		})),
		kong.Vars{"version": p.Name + " " + version.String()},
		p.Vars,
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
		return BadSettings(sources.err)
	} else if err != nil {
		return sources.Blame(err, " (see --help)")
	}
	return command.Run()
}
