package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/node"
)

type configCommand struct{ settings }

func (*configCommand) Help() string {
	return "It takes the flags of `tessel node`, and refuses what that would, but needs no genesis. What it prints is itself a settings file."
}

func (c *configCommand) Run(command *kong.Context, from *cli.Sources, out io.Writer) error {
	strays, err := from.StrayVariables()
	if err != nil {
		return from.Blame(err, "")
	}
	cfg, err := c.nodeConfig()
	if err == nil {
		err = checkPaths(cfg)
	}
	if err != nil {
		return from.Blame(err, "")
	}
	// A node that has been started before may have a state, and then ignores the file.
	unusable := cfg.CheckSnapshot()
	if _, err := os.Stat(filepath.Join(cfg.DataDir, node.StateDir)); unusable != nil && os.IsNotExist(err) {
		return from.Blame(unusable, "")
	}
	c.RPC = cmp.Or(c.RPC, off)
	given := map[string]string{}
	for _, path := range command.Path {
		if path.Flag != nil && !path.Resolved {
			given[path.Flag.Name] = "--" + path.Flag.Name
		}
	}
	fmt.Fprintln(out, "# Tessel's settings. A flag wins over a TESSEL_ variable, and that over this file.")
	for _, flag := range command.Selected().Flags {
		if !from.Knows(flag.Name) {
			continue
		}
		fmt.Fprintf(out, "\n# %s\n%s = %s", flag.Help, flag.Name, tomlValue(flag.Target))
		if origin := cmp.Or(given[flag.Name], from.Origin(flag.Name)); origin != "" {
			fmt.Fprintf(out, "  # from %s", origin)
		}
		fmt.Fprintln(out)
	}
	if unusable != nil {
		fmt.Fprintf(out, "\n# Unless the node has a state already, it will refuse %v.\n", unusable)
	}
	for _, name := range strays {
		fmt.Fprintf(out, "\n# The variable %s is set, but is not a setting.\n", name)
	}
	return nil
}

// checkPaths finds what is in the way of the node's own files. A missing directory is not, since a supervisor may make that at each start.
func checkPaths(cfg node.Config) error {
	if info, err := os.Stat(cfg.DataDir); err == nil && !info.IsDir() {
		return fmt.Errorf("--datadir: %s is not a directory", cfg.DataDir)
	}
	if info, err := os.Lstat(cfg.AdminSocket); err == nil && info.Mode().Type() != os.ModeSocket {
		return fmt.Errorf("--admin-socket: %s exists, and is not a socket", cfg.AdminSocket)
	}
	return nil
}

func tomlValue(v reflect.Value) string {
	switch v.Kind() {
	case reflect.Bool:
		return fmt.Sprint(v)
	case reflect.Slice:
		var items []string
		for _, item := range v.Seq2() {
			items = append(items, tomlValue(item))
		}
		return "[" + strings.Join(items, ", ") + "]"
	}
	return strconv.Quote(fmt.Sprint(v))
}
