package devnet

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/units"
)

// welcome says where everything is, and what to try.
func (d *devnet) welcome() {
	fmt.Fprintf(d.Out, "A devnet is running, with its data and logs in %s. Ctrl-C stops it.\n\n", d.Dir)
	fmt.Fprintf(d.Out, "  %-10s %-23s %s\n", "", "RPC and status page", "peers")
	fmt.Fprintf(d.Out, "  %-10s %-23s %s\n", "sequencer", d.own.RPCURL(), d.ports.listen(sequencerIndex))
	for i, s := range d.signers {
		fmt.Fprintf(d.Out, "  %-10s %-23s %s\n", d.members[i].name, s.RPC, s.Listen)
	}
	for i, c := range d.children {
		fmt.Fprintf(d.Out, "  %-10s %-23s %s\n", c.name, c.RPC, d.ports.listen(i))
	}
	last := d.children[len(d.children)-1].RPC
	key := refchain.New(d.Seed, refchain.Reference).Key(0)
	fmt.Fprintf(d.Out, `
Ask a node for its status, and once it is live for a value:
  curl -s %[1]s -d '{"jsonrpc":"2.0","id":1,"method":"tessel_status"}'
  curl -s %[1]s -d '{"jsonrpc":"2.0","id":1,"method":"tessel_getState","params":{"keys":["%#[2]x"]}}'
Join with a node of your own (from a checkout, "tessel" is "go run ./cmd/tessel"):
  tessel node --config %[3]s

`, last, key, filepath.Join(d.Dir, "join.toml"))
	if d.Signers > 0 {
		fmt.Fprintf(d.Out, "See which signer leads, and then kill it:\n  tessel group status --dir %s\n\n", filepath.Join(d.Dir, "signers", "signer0", "group"))
	}
}

// watch prints a line on how the nodes are doing whenever that changes, some
// while after a block so that they have had time to get it.
func (d *devnet) watch(ctx context.Context, tip func() chain.Ref) {
	const settle = 500 * time.Millisecond
	var printed string
	for next := time.Now().Add(settle); ; next = next.Add(max(d.Interval, time.Second)) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(next)):
		}
		head := tip()
		if line := d.summary(head, d.poll(ctx)); line != printed && ctx.Err() == nil {
			printed = line
			fmt.Fprintln(d.Out, time.Now().Format(time.TimeOnly), line)
		}
	}
}

// poll returns each node's status, or nil for one that does not answer.
func (d *devnet) poll(ctx context.Context) []*api.Status {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	statuses := make([]*api.Status, len(d.children))
	var polling sync.WaitGroup
	for i, c := range d.children {
		polling.Go(func() {
			if status, err := c.client.Status(ctx); err == nil {
				statuses[i] = &status
			}
		})
	}
	polling.Wait()
	return statuses
}

func (d *devnet) summary(head chain.Ref, statuses []*api.Status) string {
	const maxNamed = 4
	var peers []int
	var others []string
	for i, s := range statuses {
		if s == nil {
			others = append(others, d.children[i].name+" down")
			continue
		}
		peers = append(peers, s.Peers.Inbound+s.Peers.Outbound)
		if s.State != api.Live || (s.Head != head && s.Head.Height <= head.Height) {
			others = append(others, fmt.Sprintf("%s %s at %s", d.children[i].name, s.State, units.Count(s.Head.Height)))
		}
	}
	line := fmt.Sprintf(" block %s  %d of %d nodes live at the tip", head, d.Nodes-len(others), d.Nodes)
	if len(peers) > 0 {
		if least, most := slices.Min(peers), slices.Max(peers); least == most {
			line += fmt.Sprintf(", with %d peers each", most)
		} else {
			line += fmt.Sprintf(", with %d to %d peers", least, most)
		}
	}
	if len(others) > maxNamed {
		others = append(others[:maxNamed], "...")
	}
	if len(others) > 0 {
		line += "  (" + strings.Join(others, ", ") + ")"
	}
	return line
}
