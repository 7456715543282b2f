package main

import (
	"context"
	"io"
	"log/slog"
	"os"

	"github.com/tessel-network/tessel/node"
)

type nodeCommand struct{ settings }

func (*nodeCommand) Help() string {
	return "Each flag is also a variable (--allow-net is TESSEL_ALLOW_NET) and a key of the settings file (allow-net). " +
		"A flag wins over a variable, and a variable over the file. Ctrl-C or SIGTERM stops the node cleanly."
}

func (c *nodeCommand) Run(ctx context.Context, from *sources) error {
	cfg, err := c.nodeConfig()
	if err != nil {
		return err
	}
	cfg.Log = c.logger(os.Stderr)
	for _, name := range from.strayVariables() {
		cfg.Log.Warn("ignoring a variable that is not a setting", "name", name)
	}
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-n.Done():
	}
	return n.Close()
}

func (s *settings) logger(to io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: s.LogLevel}
	if s.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(to, options))
	}
	return slog.New(slog.NewTextHandler(to, options))
}
