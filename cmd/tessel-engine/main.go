// Command tessel-engine keeps a stock Ethereum execution client at a Tessel node's head, and
// answers wallets from it. docs/execution-clients.md is the guide.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/engineapi"
	"github.com/tessel-network/tessel/internal/cli"
)

const (
	// readTimeout is for a wallet to send a request, and for its connection to be idle.
	readTimeout = 2 * time.Minute
	// maxHeaderBytes is what nginx passes on.
	maxHeaderBytes = 32 << 10
	// stopTimeout is for the calls that are under way when the program is told to stop.
	stopTimeout = 5 * time.Second
)

type settings struct {
	cli.Service

	Node      cli.URL `default:"http://127.0.0.1:7341" placeholder:"URL" help:"The JSON-RPC of a Tessel node that you trust (default ${default})."`
	Engine    cli.URL `default:"http://127.0.0.1:8551" placeholder:"URL" help:"The execution client's Engine API (default ${default})."`
	JWTSecret string  `required:"" type:"path" placeholder:"FILE" help:"The file with the secret of the client's Engine API."`

	Listen string  `placeholder:"HOST:PORT" help:"Where to answer wallets, over HTTP and WebSocket. Their transactions go to the node, and all else to the client."`
	HTTP   cli.URL `default:"http://127.0.0.1:8545" placeholder:"URL" help:"The client's ordinary JSON-RPC, for --listen (default ${default})."`
	WS     cli.URL `default:"ws://127.0.0.1:8546" placeholder:"URL" help:"The client's WebSocket, for --listen (default ${default})."`
}

var program = cli.Program{Name: "tessel-engine", Description: "Keeps an Ethereum execution client at a Tessel node's head, and answers wallets from it."}

func main() { program.Main(new(settings)) }

func (s *settings) Run(ctx context.Context, from *cli.Sources, stderr *cli.LogWriter) error {
	log, err := s.Start(from, stderr)
	if err != nil {
		return err
	}
	secret, err := engineapi.ReadSecret(s.JWTSecret)
	if err != nil {
		return cli.BadSettings(err)
	}
	engine, err := engineapi.NewEngine(s.Engine.String(), secret)
	if err != nil {
		return err
	}
	follower := &engineapi.Follower{Node: client.New(s.Node.String()), Engine: engine, Log: log}
	if s.Listen == "" {
		follower.Run(ctx)
		return nil
	}
	return s.followAndServe(ctx, follower)
}

func (s settings) followAndServe(ctx context.Context, follower *engineapi.Follower) error {
	proxy, err := engineapi.NewProxy(engineapi.ProxyConfig{Node: follower.Node, HTTP: s.HTTP.String(), WebSocket: s.WS.String(), Ready: follower.Ready, Epoch: follower.Epoch})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.Listen)
	if err != nil {
		return fmt.Errorf("cannot listen for wallets (choose another address with --listen): %w", err)
	}
	follower.Log.Info("answering wallets", "url", "http://"+listener.Addr().String())
	server := &http.Server{Handler: proxy, ReadTimeout: readTimeout, MaxHeaderBytes: maxHeaderBytes}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var running sync.WaitGroup
	running.Go(func() {
		follower.Run(ctx)
		stopping, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		_ = server.Shutdown(stopping) // what is left ends with the process
	})
	err = server.Serve(listener)
	cancel()
	running.Wait()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
