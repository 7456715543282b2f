package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/engineapi"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/group"
	"github.com/tessel-network/tessel/sequencer/inbox"
)

// electionTimeout is long, since a busy laptop can pause this whole process.
const electionTimeout = 2 * time.Second

// startSigners makes the keys of a new chain, and founds a group of three.
func (n *network) startSigners(ctx context.Context, genesis *core.Genesis, interval time.Duration) error {
	blockPublic, blockKey, _ := ed25519.GenerateKey(nil) // which never fails
	finalPublic, finalKey, _ := ed25519.GenerateKey(nil)
	n.genesis = &chain.Genesis{
		ChainID:     genesis.Config.ChainID.Uint64(),
		Block0:      chain.Block0{TimeMs: uint64(time.Now().UnixMilli())},
		Sequencers:  []chain.Sequencer{{FromHeight: 1, PublicKey: chain.Bytes(blockPublic)}},
		FinalityKey: chain.Bytes(finalPublic),
	}
	if err := n.openGroup(threeFreeAddresses); err != nil {
		return err
	}
	requeues, err := n.serveRequeues()
	if err != nil {
		return err
	}
	for i, r := range n.signers {
		r.watcher = seal.Watcher{Network: n.genesis.Network(), Key: finalKey}
		if err := n.openSigner(ctx, r, fmt.Sprint("signer", i), genesis, blockKey, requeues[i]); err != nil {
			return err
		}
		n.background(ctx, func(ctx context.Context) {
			if err := r.run(ctx, time.Tick(interval)); ctx.Err() == nil {
				slog.Error("a signer has stopped", "error", errors.Join(err, r.member.Close()))
			}
		})
	}
	return n.signers[0].member.Init(ctx) // once in a group's life
}

// openGroup gives each member a key of its own and a free port. Members must know each other's ports before
// they listen, and another program may take one meanwhile, so then it begins again.
func (n *network) openGroup(freeAddresses func() ([]string, error)) error {
	const tries = 10
	for try := 1; ; try++ {
		addresses, err := freeAddresses()
		if err == nil {
			err = n.openMembers(addresses)
		}
		if !errors.Is(err, syscall.EADDRINUSE) || try == tries {
			return err
		}
	}
}

func threeFreeAddresses() (addresses []string, _ error) {
	for range 3 {
		free, err := net.Listen("tcp", loopback+":0")
		if err != nil {
			return nil, err
		}
		defer free.Close()
		addresses = append(addresses, free.Addr().String())
	}
	return addresses, nil
}

// openMembers opens all, or leaves nothing behind.
func (n *network) openMembers(addresses []string) error {
	var members []group.Member
	var keys []ed25519.PrivateKey
	for _, address := range addresses {
		public, key, _ := ed25519.GenerateKey(nil)
		members, keys = append(members, group.Member{Key: public, Address: address}), append(keys, key)
	}
	dir := filepath.Join(n.dir, "members")
	var opened []*group.Group
	for i, key := range keys {
		member, err := group.Open(group.Config{Genesis: n.genesis, Dir: filepath.Join(dir, fmt.Sprint(i)), Key: key,
			Members: members, Timeout: electionTimeout, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			for _, member := range opened {
				err = errors.Join(err, member.Close())
			}
			return errors.Join(err, os.RemoveAll(dir))
		}
		opened = append(opened, member)
	}
	for _, member := range opened {
		n.closers = append(n.closers, member.Close)
		n.signers = append(n.signers, &rollup{member: member, applied: []*chain.Header{n.genesis.Block().Header}, orders: make(chan func())})
	}
	return nil
}

// serveRequeues gives each member a URL at which the others copy transactions to it.
func (n *network) serveRequeues() (configs []engineapi.RequeueConfig, _ error) {
	var urls []string
	for _, r := range n.signers {
		url, err := n.serve(0, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if !r.up.Load() {
				panic(http.ErrAbortHandler)
			}
			r.requeue.ServeHTTP(w, request)
		}))
		if err != nil {
			return nil, err
		}
		urls = append(urls, url)
	}
	for i, r := range n.signers {
		others := func() []string { return slices.Concat(urls[:i], urls[i+1:]) }
		configs = append(configs, engineapi.RequeueConfig{Group: r.member, Others: others, Members: http.DefaultClient, Log: slog.Default()})
	}
	return configs, nil
}

// openSigner gives a member its node, its engine and its sequencer.
func (n *network) openSigner(ctx context.Context, r *rollup, name string, genesis *core.Genesis, key ed25519.PrivateKey, requeue engineapi.RequeueConfig) error {
	own, err := n.startNode(name, node.Config{Submit: loopback + ":0", History: node.AllHistory})
	if err != nil {
		return err
	}
	r.node, n.bootstrap = client.New(own.SubmitURL()), append(n.bootstrap, own.Addresses()[0])
	r.engine, err = newEngine(filepath.Join(n.dir, name+"-engine"), genesis, faucetKey)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, r.engine.close)
	requeue.File, requeue.Client = filepath.Join(n.dir, name+"-removed"), r.engine.own
	if r.requeue, err = engineapi.OpenRequeue(requeue); err != nil {
		return err
	}
	// The key was made just now, so there is no earlier signer that the node could fail to hear of.
	r.sequencer, err = sequencer.Open(ctx, sequencer.Config{Genesis: n.genesis, Key: key, Node: r.node, Group: r.member, Engine: r, AllowIsolated: true,
		Log: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("signer", name)})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, r.sequencer.Close)
	r.watcher.Settler = r.sequencer
	r.engine.stack.RegisterAPIs([]rpc.API{{Namespace: "dev", Service: devAPI{r}}})
	if err := r.engine.stack.Start(); err != nil {
		return err
	}
	r.up.Store(true)
	url, err := n.serve(0, inbox.Handler{Group: r.member, Accept: r.requeue.Accept})
	n.inboxes = append(n.inboxes, url)
	return err
}

// leader waits until there is one.
func (n *network) leader(ctx context.Context) (*rollup, error) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, r := range n.signers {
			if lead, _ := r.member.Lead(); lead.Mine {
				return r, nil
			}
		}
	}
	return nil, ctx.Err()
}

// forwardToLeader stands for the load balancer in front of a real group.
func (n *network) forwardToLeader(w http.ResponseWriter, request *http.Request) {
	if leader, err := n.leader(request.Context()); err == nil {
		engine, _ := url.Parse(leader.engine.stack.HTTPEndpoint()) // which is a URL
		httputil.NewSingleHostReverseProxy(engine).ServeHTTP(w, request)
	}
}
