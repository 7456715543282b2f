package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/node"
)

const loopback = "127.0.0.1"

// network is three signers and some nodes, all in this process. They share nothing,
// and reach each other through sockets.
type network struct {
	dir       string
	genesis   *chain.Genesis
	ethereum  *core.Genesis
	signers   []*rollup
	bootstrap []string // the addresses of their nodes
	inboxes   []string // the URLs at which they take transactions
	front     string   // the URL at which the leader's engine answers
	nodes     []*node.Node
	gateways  []string // the URL of each node's
	closers   []func() error
}

// startNetwork gives the signers the port, and the gateways those after it. With port 0,
// each takes any that is free. With an interval of 0, blocks are made only on order.
func startNetwork(ctx context.Context, dir string, genesis *core.Genesis, nodes, port int, interval time.Duration) (*network, error) {
	n := &network{dir: dir, ethereum: genesis}
	err := n.startSigners(ctx, genesis, interval)
	if err == nil {
		n.front, err = n.serve(port, http.HandlerFunc(n.forwardToLeader))
	}
	for i := 0; i < nodes && err == nil; i++ {
		err = n.addNode(fmt.Sprint("node", i), portAfter(port, 1+i))
	}
	if err != nil {
		return nil, errors.Join(err, n.close())
	}
	return n, nil
}

func portAfter(first, steps int) int {
	if first == 0 {
		return 0
	}
	return first + steps
}

func (n *network) startNode(name string, cfg node.Config) (*node.Node, error) {
	cfg.Genesis, cfg.Bootstrap = n.genesis, n.bootstrap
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
	started, err := n.startNode(name, node.Config{RPC: loopback + ":0", Forward: n.inboxes})
	if err != nil {
		return err
	}
	handler := rpc.NewServer()
	if err := handler.RegisterName("eth", gateway{client.New(started.RPCURL()), n.genesis.ChainID}); err != nil {
		return err
	}
	url, err := n.serve(gatewayPort, handler)
	n.nodes, n.gateways = append(n.nodes, started), append(n.gateways, url)
	return err
}

func (n *network) serve(port int, handler http.Handler) (url string, _ error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(port)))
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: rpc.DefaultHTTPTimeouts.ReadHeaderTimeout}
	go server.Serve(listener)
	n.closers = append(n.closers, server.Close)
	return "http://" + listener.Addr().String(), nil
}

// background runs something until the network closes.
func (n *network) background(ctx context.Context, run func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	n.closers = append(n.closers, func() error {
		cancel()
		running.Wait()
		return nil
	})
}

func (n *network) close() (err error) {
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer())
	}
	return err
}
