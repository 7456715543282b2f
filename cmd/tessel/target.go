package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/ops/rpc"
	"github.com/tessel-network/tessel/internal/util/redact"
	"github.com/tessel-network/tessel/internal/util/unixsock"
)

// callTimeout is far above what a healthy node takes, and lets one that is starting say so.
const callTimeout = rpc.StartWait + 3*time.Second

// target is the flags that say which node a command is about.
type target struct {
	cli.SettingsFile
	Datadir     string `type:"path" placeholder:"DIR" help:"Ask the node that runs in this directory, by its admin socket (default ${datadir})."`
	AdminSocket string `type:"path" placeholder:"PATH" help:"Ask the node at this admin socket."`
	RPC         string `placeholder:"HOST:PORT" help:"Ask the node at this RPC address, which keeps its peers' names to itself (default ${rpc})."`
	// JSON is for scripts, and off because people read text. No gain was measured, and it has no
	// journal entry.
	JSON bool `help:"Print JSON."`
}

func (t *target) datadir() string {
	if t.Datadir != "" {
		return t.Datadir
	}
	return kong.ExpandPath(defaults["datadir"])
}

// link is the way to a node.
type link struct {
	*client.Client
	where string
	admin bool
}

// find prefers the admin socket, unless that might belong to a different node.
func (t *target) find(ctx context.Context, from *cli.Sources) link {
	socket, named := adminSocket(t.AdminSocket, t.datadir()), t.Datadir != "" || t.AdminSocket != ""
	byRPC := t.RPC != "" && t.RPC != "off"
	viaSocket := link{client.NewAdmin(socket), socket, true}
	if !byRPC || (named && from.Origin("rpc") != "") {
		conn, err := unixsock.Dial(ctx, socket)
		if err == nil {
			conn.Close()
			return viaSocket
		}
		// If the node's directory is here and nothing listens in it, the node is down, whoever has its port.
		if _, missing := os.Stat(filepath.Dir(socket)); named && missing == nil && !errors.Is(err, fs.ErrPermission) {
			return viaSocket
		}
	}
	switch {
	case byRPC:
		return link{client.New(t.RPC), redact.URL(t.RPC), false}
	case named:
		return viaSocket
	}
	return link{client.New(defaults["rpc"]), defaults["rpc"], false}
}

var errNoAnswer = errors.New("no node answers")

// do makes calls within callTimeout, and says where it looked if nobody answers.
func (l link) do(ctx context.Context, calls func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := calls(ctx)
	if _, refused := errors.AsType[*api.Error](err); err == nil || refused || errors.Is(err, client.ErrUnverified) {
		return err
	}
	return fmt.Errorf("%w at %s (name one with --config, --datadir or --rpc): %w", errNoAnswer, l.where, err)
}

func (l link) report(ctx context.Context) (r api.Report, err error) {
	err = l.do(ctx, func(ctx context.Context) error {
		r, err = l.Report(ctx)
		return err
	})
	return r, err
}

func printJSON(out io.Writer, value any, options ...json.Options) error {
	if options == nil {
		options = append(options, jsontext.WithIndent("  "))
	}
	return json.MarshalEncode(jsontext.NewEncoder(out, options...), value)
}
