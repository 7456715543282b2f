package devnet

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/group"
)

// foundedName is a file with the size of the group, written once that has been founded.
const foundedName = "signers/founded.json"

// loneHeightName has the height of the last block that the lone sequencer signed before that.
const loneHeightName = "signers/lone-height.json"

// Signer describes one member's process, which has its node too.
type Signer struct {
	Node
	Listen  string `json:"listen"`  // where its node listens for peers
	Group   string `json:"group"`   // where it listens for the other members, and dials from
	Metrics string `json:"metrics"` // the group's
}

// isFounded also checks that a group carries on with as many members as it had.
func (d *devnet) isFounded() (bool, error) {
	var size int
	data, err := os.ReadFile(d.dir.path(foundedName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err == nil {
		err = json.Unmarshal(data, &size)
	}
	if err == nil && size != d.Signers {
		err = fmt.Errorf("the devnet in %s was made with --signers %d: give that, or discard it with --fresh", d.Dir, size)
	}
	return true, err
}

// signerPlace is a member's index among the ports. Members take the last, so that --nodes may change.
func signerPlace(i int) int { return MaxNodes - 1 - i }

// memberAddresses go by the genesis and not by the run of ports, since a group remembers them.
func (d *devnet) memberAddresses(i int) (members, metrics string) {
	const firstPort = firstRPCPort + 2*peerPortOffset
	hash, ip := d.network.Genesis.Network().GenesisHash, d.ports.ip(signerPlace(i))
	if d.ports.aliases {
		ip = fmt.Sprintf("%s%d.%d", strings.TrimSuffix(ip, "0.1"), 1+hash[0]%254, 1+hash[1]%254)
	}
	port := firstPort + 10*int(hash[2]) + 2*i
	return fmt.Sprintf("%s:%d", ip, port), fmt.Sprintf("%s:%d", ip, port+1)
}

func (d *devnet) startSigners(ctx context.Context) error {
	s := signerSettings{
		Genesis: d.dir.path("genesis.json"), Bootstrap: d.own.Addresses()[:1:1],
		Seed: d.Seed, FinalityLag: d.FinalityLag, BlockBytes: d.BlockBytes, Interval: d.Interval, Stream: d.Stream,
	}
	for i := range d.Signers {
		address, _ := d.memberAddresses(i)
		s.Members = append(s.Members, group.Member{Key: signerKey(d.Seed, fmt.Sprint("signer", i), "member").Public().(ed25519.PublicKey), Address: address})
	}
	var clients []*client.Client
	for i, member := range s.Members {
		s.Name, s.Listen, s.RPC = fmt.Sprint("signer", i), d.ports.listen(signerPlace(i)), d.ports.rpc(signerPlace(i))
		s.Datadir = d.dir.path("signers", s.Name)
		_, s.Metrics = d.memberAddresses(i)
		if err := errors.Join(os.MkdirAll(s.Datadir, 0o755), d.dir.writeJSON("signers/"+s.Name+".json", s)); err != nil {
			return err
		}
		c, err := d.launch(s.Name, Node{RPC: "http://" + s.RPC, Datadir: s.Datadir, Command: []string{d.Program, "devnet-signer", s.Datadir + ".json"}})
		if err != nil {
			return err
		}
		d.members, clients = append(d.members, c), append(clients, c.client)
		d.signers = append(d.signers, Signer{c.Node, s.Listen, member.Address, "http://" + s.Metrics + "/metrics"})
		if err := c.awaitListening(ctx); err != nil {
			return err
		}
		s.Bootstrap = append(s.Bootstrap, c.address)
	}
	d.forwardTo.Store(&clients)
	return nil
}

// found starts the group, once every member's node has the chain and hears its peers. An earlier run may have done that, and died.
func (d *devnet) found(ctx context.Context) error {
	head := d.own.Status().Head
	for _, c := range d.members {
		if err := c.await(ctx, func(s api.Status) bool { return s.Head.Height >= head.Height && !s.Settling }); err != nil {
			return err
		}
	}
	control := group.At(filepath.Join(d.members[0].Datadir, "group"))
	if err := control.Init(ctx); err != nil {
		status, _ := control.Status(ctx)
		if !slices.ContainsFunc(status.Members, func(m group.MemberStatus) bool { return m.Index > 0 }) {
			return fmt.Errorf("founding the group of signers: %w", err)
		}
	}
	if err := d.dir.writeJSON(loneHeightName, head.Height); err != nil {
		return err
	}
	return d.dir.writeJSON(foundedName, d.Signers)
}

// settleTimeout is how long one member may take, since it may be paused.
const settleTimeout = 3 * time.Second

// settle asks each member in turn, since any of them may be down.
// The devnet vouches for the blocks of its own lone sequencer.
func (d *devnet) settle(ctx context.Context, block chain.Ref, loneHeight uint64) error {
	settle := group.Control.Settle
	if block.Height <= loneHeight {
		settle = group.Control.Adopt
	}
	var failures []error
	for _, m := range d.members {
		limited, cancel := context.WithTimeout(ctx, settleTimeout)
		err := settle(group.At(filepath.Join(m.Datadir, "group")), limited, block)
		if cancel(); err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return fmt.Errorf("no member has said that it is settled: %v", failures) // one member's refusal does not speak for the rest
}

// certify is the watcher of a group's chain, until ctx ends. It tries again after a refusal, as a reorg may be under way.
func (d *devnet) certify(ctx context.Context, own *client.Client) error {
	var loneHeight uint64
	if data, err := os.ReadFile(d.dir.path(loneHeightName)); err == nil {
		_ = json.Unmarshal(data, &loneHeight) // without it the watcher names the command that adopts those blocks
	}
	settler := seal.SettlerFunc(func(ctx context.Context, block chain.Ref) error { return d.settle(ctx, block, loneHeight) })
	watcher := seal.Watcher{Network: d.network.Genesis.Network(), Key: d.network.FinalityKey, Keys: seal.KeysIn(d.dir.path("keys")), Settler: settler, Last: d.own.Status().Certified}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.own.Done():
			return errors.New("the devnet's own node has stopped")
		case <-time.After(d.Interval / 2):
		}
		status := d.own.Status()
		block := watcher.Last
		if status.Certified.Height >= block.Height {
			height := status.Head.Height - min(status.Head.Height, d.FinalityLag)
			if block.Height < loneHeight {
				height = min(height, loneHeight)
			}
			header, err := own.Header(ctx, api.AtHeight(height))
			if err != nil || header.Height <= block.Height {
				continue
			}
			block = header.Ref()
		}
		if err := watcher.Certify(ctx, own, block); err != nil && ctx.Err() == nil {
			fmt.Fprintln(d.Out, "Finality waits:", err)
		}
	}
}
