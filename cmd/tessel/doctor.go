package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/monitor"
	"github.com/tessel-network/tessel/internal/storage/migrate"
	"github.com/tessel-network/tessel/node"
)

type doctorCommand struct {
	target
	Genesis string `type:"path" placeholder:"FILE" help:"Check that this is the node's genesis."`
	Listen  string `placeholder:"MULTIADDR" help:"If the node is down, check that this address is free."`
}

func (*doctorCommand) Help() string {
	return "It exits with 1 if there is a problem, and with 0 if there are only warnings, or nothing."
}

type diagnosis struct {
	Healthy  bool          `json:"healthy"`
	State    api.State     `json:"state"` // or "down"
	Findings []api.Finding `json:"findings"`
	Banned   int           `json:"banned"`
	Bans     []api.Ban     `json:"bans,omitzero"` // on the admin socket only
}

func (c *doctorCommand) Run(ctx context.Context, from *cli.Sources, out io.Writer) error {
	node, paint := c.find(ctx, from), painterFor(out)
	r, err := node.report(ctx)
	d, headline := diagnosis{State: r.State, Findings: r.Findings, Banned: r.Banned, Bans: r.Bans}, paint.headline(r)
	if errors.Is(err, errNoAnswer) {
		d, headline = diagnosis{State: "down", Findings: c.whyDown(node, err)}, paint.in(red, "down")
	} else if errors.Is(err, api.ErrNotLive) {
		starting := problem("not-ready", "The node is not ready: it is opening its disk and recovering what it had saved.", "Its log says how far it has come. If that stands still, check the disk.")
		d, headline = diagnosis{State: api.Syncing, Findings: []api.Finding{starting}}, paint.in(yellow, "starting")
	} else if err != nil {
		return err
	}
	d.Findings = append(c.checkGenesis(r), d.Findings...)
	d.Healthy = !slices.ContainsFunc(d.Findings, func(f api.Finding) bool { return f.Severity == api.Problem })

	if c.JSON {
		err = printJSON(out, d)
	} else {
		_, err = io.WriteString(out, headline+"\n"+paint.bars(r)+paint.findings(d.Findings, r.Reachability)+describeBans(r))
	}
	if err == nil && !d.Healthy {
		return cli.ErrReported
	}
	return err
}

func (p painter) findings(findings []api.Finding, reachability string) (text string) {
	for _, f := range findings {
		text += fmt.Sprintf("\n%s %s\n", p.severity(f), f.Summary)
		if f.Detail != "" {
			text += fmt.Sprintf("         %s\n", p.in(faint, f.Detail))
		}
		text += fmt.Sprintf("         %s\n", f.Advice)
	}
	if text == "" {
		text = "\nNothing is wrong with its peers, clock, genesis, disk or sync.\n"
		if reachability == "reachable" {
			text += "Another node has connected to it.\n"
		} else if reachability == "unknown" {
			text += "No other node has connected to it yet, so its port may be closed.\n"
		}
	}
	return text
}

// describeBans counts the bans for each reason. They are no fault in themselves.
func describeBans(r api.Report) string {
	if r.Banned == 0 {
		return ""
	}
	text := fmt.Sprintf("\nBanned peers: %d.\n", r.Banned)
	if len(r.Bans) == 0 {
		return text + "Who and why is on the admin socket only: name the node with --datadir.\n"
	}
	counts := map[string]int{}
	for _, ban := range r.Bans {
		counts[ban.Reason]++
	}
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf("%8d %s\n", counts[reason], reason)
	}
	return text + "Bans end by themselves. `tessel peers` lists them, and `tessel peers unban` lifts one.\n"
}

func problem(code, summary, advice string) api.Finding {
	return api.Finding{Code: code, Severity: api.Problem, Summary: summary, Advice: advice}
}

func (c *doctorCommand) checkGenesis(r api.Report) []api.Finding {
	if c.Genesis == "" {
		return nil
	}
	genesis, err := readGenesis(c.Genesis)
	if err != nil {
		return []api.Finding{problem("bad-genesis", "The genesis cannot be used: "+err.Error()+".", "Get the file again from the chain's operator.")}
	}
	if hash := genesis.Block().Header.Hash(); r.State != "" && hash != r.Network {
		return []api.Finding{problem("wrong-genesis",
			fmt.Sprintf("The node's block 0 is %s, and that of %s is %s.", r.Network.Short(), c.Genesis, hash.Short()),
			"Start the node with the right --genesis and an empty --datadir.")}
	}
	return nil
}

// whyDown looks for what would stop a node, or keep one from starting.
func (c *doctorCommand) whyDown(asked link, failure error) []api.Finding {
	down := problem("down", fmt.Sprintf("No node answers at %s.", asked.where),
		"If it should be running, the last line of its log says why it stopped. If it runs elsewhere, name it with --config, --datadir or --rpc.")
	switch {
	case errors.Is(failure, context.DeadlineExceeded):
		down.Advice = "Something listens there, but is frozen, starved of memory, or still recovering its data after a crash. See its log."
		return []api.Finding{down}
	case errors.Is(failure, fs.ErrPermission):
		down.Advice = "Only the user that runs the node may use its admin socket. Run this as that user, or use --rpc."
		return []api.Finding{down}
	}
	findings := []api.Finding{down}
	if f := monitor.DiskSpace(monitor.MeasureDisk(vfs.Default, c.datadir(), node.BlocksDir, node.StateDir)); f != nil {
		findings = append(findings, *f)
	}
	if err := migrate.Pending(vfs.Default, filepath.Join(c.datadir(), node.StateDir)); errors.Is(err, migrate.ErrPending) {
		findings = append(findings, api.Finding{Code: "old-format", Severity: api.Warning, Summary: "The state is in the format of release d759740e.",
			Advice: "The next start migrates it, which takes time and disk, and cannot be undone. See docs/upgrading.md."})
	}
	for _, port := range c.takenPorts() {
		findings = append(findings, problem("port-in-use", fmt.Sprintf("Another program has %s.", port),
			"Stop it, or give the node another address with --listen or --rpc."))
	}
	return findings
}

func (c *doctorCommand) takenPorts() (taken []string) {
	try := func(name string, socket io.Closer, err error) {
		if err == nil {
			socket.Close()
		} else if errors.Is(err, syscall.EADDRINUSE) {
			taken = append(taken, name)
		}
	}
	tcp := []string{c.RPC}
	if at, err := p2p.ParseListen(c.Listen); err == nil {
		tcp = append(tcp, at.String())
		socket, err := net.ListenPacket("udp", at.String())
		try("UDP "+at.String(), socket, err)
	}
	for _, address := range tcp {
		if address != "" {
			socket, err := net.Listen("tcp", address)
			try("TCP "+address, socket, err)
		}
	}
	return taken
}
