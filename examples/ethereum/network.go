package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

const loopback = "127.0.0.1"

// network is a sequencer and some nodes, all in this process. The nodes share nothing
// with the engine or with each other, and get their blocks through sockets.
type network struct {
	dir      string
	genesis  *chain.Genesis
	rollup   *rollup
	own      *node.Node // the sequencer's
	nodes    []*node.Node
	gateways []string // the URL of each node's
	closers  []func() error
}

// startNetwork gives the engine the port, and the gateways those after it. With port 0,
// each takes any that is free.
func startNetwork(ctx context.Context, dir string, genesis *core.Genesis, nodes, port int) (*network, error) {
	n := &network{dir: dir}
	err := n.startSequencer(ctx, genesis, port)
	for i := 0; i < nodes && err == nil; i++ {
		if port != 0 {
			port++
		}
		err = n.addNode(fmt.Sprint("node", i), port)
	}
	if err != nil {
		return nil, errors.Join(err, n.close())
	}
	return n, nil
}

func (n *network) startSequencer(ctx context.Context, genesis *core.Genesis, port int) (err error) {
	blockPublic, blockKey, _ := ed25519.GenerateKey(nil) // which never fails
	finalPublic, finalKey, _ := ed25519.GenerateKey(nil)
	n.genesis = &chain.Genesis{
		ChainID:     genesis.Config.ChainID.Uint64(),
		Block0:      chain.Block0{TimeMs: uint64(time.Now().UnixMilli())},
		Sequencers:  []chain.Sequencer{{FromHeight: 1, PublicKey: chain.Bytes(blockPublic)}},
		FinalityKey: chain.Bytes(finalPublic),
	}
	n.own, err = n.startNode("sequencer", node.Config{Submit: loopback + ":0"})
	if err != nil {
		return err
	}

	r := &rollup{node: client.New(n.own.SubmitURL()), watcher: seal.Watcher{Network: n.genesis.Network(), Key: finalKey}}
	n.rollup = r
	// The key was made just now, so there is no other signer that the node could fail to hear of.
	r.sequencer, err = sequencer.Open(ctx, sequencer.Config{Genesis: n.genesis, Key: blockKey, Node: r.node, Journal: filepath.Join(n.dir, "journal"), AllowIsolated: true})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, r.sequencer.Close)
	r.engine, err = newEngine(n.dir, genesis, faucetKey, port)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, r.engine.close)
	if err := r.publish(ctx, r.engine.chain.Genesis()); err != nil {
		return err
	}
	r.engine.stack.RegisterAPIs([]rpc.API{{Namespace: "dev", Service: devAPI{r}}})
	return r.engine.stack.Start()
}

func (n *network) startNode(name string, cfg node.Config) (*node.Node, error) {
	cfg.Genesis = n.genesis
	cfg.DataDir = filepath.Join(n.dir, name)
	// These two keep the example on this machine.
	cfg.Listen = "/ip4/" + loopback + "/udp/0/quic-v1"
	cfg.AllowNet = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	started, err := node.Start(cfg)
	if err == nil {
		n.closers = append(n.closers, started.Close)
	}
	return started, err
}

// addNode starts a node, and a gateway in front of its JSON-RPC.
func (n *network) addNode(name string, gatewayPort int) error {
	started, err := n.startNode(name, node.Config{RPC: loopback + ":0", Bootstrap: n.own.Addresses()[:1]})
	if err != nil {
		return err
	}
	handler := rpc.NewServer()
	if err := handler.RegisterName("eth", gateway{client.New(started.RPCURL()), n.genesis.ChainID}); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(gatewayPort)))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: rpc.DefaultHTTPTimeouts.ReadHeaderTimeout}
	go server.Serve(listener)
	n.closers = append(n.closers, server.Close)
	n.nodes = append(n.nodes, started)
	n.gateways = append(n.gateways, "http://"+listener.Addr().String())
	return nil
}

func (n *network) close() (err error) {
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer())
	}
	return err
}
