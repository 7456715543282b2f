package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/util/units"
)

// shortIDChars is how much of the end of an id the list shows. All start alike.
const shortIDChars = 8

type peersCommand struct {
	target
	List   peersList   `cmd:"" default:"1" help:"List peers and bans. This is the default."`
	Add    peersAdd    `cmd:"" help:"Stay connected to a node until it is removed or this node restarts."`
	Remove peersRemove `cmd:"" help:"Disconnect a peer, and unpin it."`
	Ban    peersBan    `cmd:"" help:"Disconnect a peer, and refuse it for a while."`
	Unban  peersUnban  `cmd:"" help:"Lift a ban."`
}

type peersList struct{}

func (peersList) Run(ctx context.Context, c *peersCommand, from *cli.Sources, out io.Writer) error {
	node := c.find(ctx, from)
	r, err := node.report(ctx)
	if err != nil {
		return err
	}
	slices.SortStableFunc(r.Connections, func(a, b api.Peer) int {
		return cmp.Or(cmp.Compare(b.Direction, a.Direction), cmp.Compare(b.Score, a.Score))
	})
	if c.JSON {
		return printJSON(out, struct {
			Peers []api.Peer `json:"peers"`
			Bans  []api.Ban  `json:"bans"`
		}{r.Connections, r.Bans})
	}
	if len(r.Connections) == 0 {
		fmt.Fprintln(out, "No peers. `tessel doctor` says why.")
	} else {
		printPeers(out, r.Connections)
	}
	for _, ban := range r.Bans {
		fmt.Fprintf(out, "%s is banned for %s more: %s\n", shortID(ban.ID), units.Ms(int64(ban.UntilMs)-int64(r.TimeMs)), ban.Reason)
	}
	if !node.admin {
		fmt.Fprintln(out, "\nIds, addresses and bans are on the admin socket only: name the node with --datadir.")
	}
	return nil
}

func printPeers(out io.Writer, peers []api.Peer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PEER\tADDRESS\tDIR\tVIA\tVERSION\tHEAD\tSLOT\tGROUP\tRTT\tAGE\tSCORE\tWHY")
	for _, p := range peers {
		via := "QUIC"
		if p.Transport == "tcp" {
			via = "TCP"
		} else if !p.Direct {
			via = "tunnel"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%+.2f\t%s\n", cmp.Or(shortID(p.ID), "-"), cmp.Or(p.Address, "-"),
			strings.TrimSuffix(p.Direction, "bound"), via, cmp.Or(p.Version, "-"), p.Head,
			p.Slot, p.Group, units.Ms(p.RTTMs), units.Ms(p.AgeMs), p.Score, strings.Join(p.Reasons, "; "))
	}
	table.Flush()
}

func shortID(id string) string { return id[max(0, len(id)-shortIDChars):] }

type peersAdd struct {
	Address string `arg:"" help:"The node's multiaddr, ending in /p2p/ID."`
}

func (a peersAdd) Run(ctx context.Context, c *peersCommand, from *cli.Sources, out io.Writer) error {
	return c.change(ctx, from, out, "admin_addPeer", map[string]any{"address": a.Address}, "Connecting. To keep it across restarts, add it to --pin.")
}

type peerName struct {
	Peer string `arg:"" help:"The peer's id as the log prints it, or its end as the list shows."`
}

type peersRemove struct{ peerName }

func (r peersRemove) Run(ctx context.Context, c *peersCommand, from *cli.Sources, out io.Writer) error {
	return c.change(ctx, from, out, "admin_removePeer", map[string]any{"id": r.Peer}, "Removed. It may connect again, unless you ban it.")
}

type peersBan struct {
	peerName
	For time.Duration `default:"24h" help:"How long."`
}

func (b peersBan) Run(ctx context.Context, c *peersCommand, from *cli.Sources, out io.Writer) error {
	if b.For < time.Second {
		return errors.New("--for must be at least 1s")
	}
	return c.change(ctx, from, out, "admin_banPeer", map[string]any{"id": b.Peer, "seconds": uint64(b.For.Seconds())}, "Banned until "+time.Now().Add(b.For).Format(time.DateTime)+".")
}

type peersUnban struct{ peerName }

func (u peersUnban) Run(ctx context.Context, c *peersCommand, from *cli.Sources, out io.Writer) error {
	return c.change(ctx, from, out, "admin_banPeer", map[string]any{"id": u.Peer, "seconds": 0}, "The ban is lifted.")
}

// change calls an admin method, once it has spelt out any id in params.
func (c *peersCommand) change(ctx context.Context, from *cli.Sources, out io.Writer, method string, params map[string]any, done string) error {
	node := c.find(ctx, from)
	r, err := node.report(ctx)
	if err != nil {
		return err
	}
	if !node.admin {
		return errors.New("that needs the node's admin socket: name the node with --datadir or --config, as the user that runs it")
	}
	if given, ok := params["id"].(string); ok {
		params["id"], err = wholeID(given, r)
		if err != nil {
			return err
		}
	}
	var changed bool
	if err := node.do(ctx, func(ctx context.Context) error { return node.Call(ctx, method, params, &changed) }); err != nil {
		return err
	}
	if !changed {
		return fmt.Errorf("%s is neither connected nor pinned", params["id"])
	}
	if c.JSON {
		return printJSON(out, params)
	}
	_, err = fmt.Fprintln(out, done)
	return err
}

func wholeID(given string, r api.Report) (string, error) {
	if strings.HasPrefix(given, "12D3KooW") {
		return given, nil
	}
	var ids []string
	for _, p := range r.Connections {
		ids = append(ids, p.ID)
	}
	for _, ban := range r.Bans {
		ids = append(ids, ban.ID)
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return given == "" || !strings.HasSuffix(id, given) })
	slices.Sort(ids)
	ids = slices.Compact(ids) // a peer may be banned twice, by the node and by its operator
	if len(ids) != 1 {
		return "", fmt.Errorf("%d connected or banned peers match %q; `tessel peers` lists them", len(ids), given)
	}
	return ids[0], nil
}
