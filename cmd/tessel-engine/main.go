// Command tessel-engine keeps a stock Ethereum execution client at a Tessel node's head, and
// answers wallets from it. docs/execution-clients.md is the guide.
package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/engineapi"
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
	Node      address `default:"http://127.0.0.1:7341" placeholder:"URL" help:"The JSON-RPC of a Tessel node that you trust (default ${default})."`
	Engine    address `default:"http://127.0.0.1:8551" placeholder:"URL" help:"The execution client's Engine API (default ${default})."`
	JWTSecret string  `required:"" type:"path" placeholder:"FILE" help:"The file with the secret of the client's Engine API."`

	Listen string  `placeholder:"HOST:PORT" help:"Where to answer wallets, over HTTP and WebSocket. Their transactions go to the node, and all else to the client."`
	HTTP   address `default:"http://127.0.0.1:8545" placeholder:"URL" help:"The client's ordinary JSON-RPC, for --listen (default ${default})."`
	WS     address `default:"ws://127.0.0.1:8546" placeholder:"URL" help:"The client's WebSocket, for --listen (default ${default})."`
}

// address is an HTTP URL. It may be written as a WebSocket's, or as HOST:PORT.
type address struct{ url string }

func (a *address) UnmarshalText(text []byte) error {
	scheme, rest, found := strings.Cut(string(text), "://")
	if !found {
		scheme, rest = "http", scheme
	}
	a.url = strings.Replace(scheme, "ws", "http", 1) + "://" + rest
	if u, err := url.Parse(a.url); err != nil || u.Hostname() == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return errors.New("expected a URL such as http://127.0.0.1:8551")
	}
	return nil
}

func main() {
	var s settings
	command := kong.Parse(&s, kong.Description("Keeps an Ethereum execution client at a Tessel node's head, and answers wallets from it."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.FatalIfErrorf(s.run(ctx, slog.New(slog.NewTextHandler(os.Stderr, nil))))
}

func (s settings) run(ctx context.Context, log *slog.Logger) error {
	secret, err := readSecret(s.JWTSecret)
	if err != nil {
		return err
	}
	engine, err := engineapi.NewEngine(s.Engine.url, secret)
	if err != nil {
		return err
	}
	follower := &engineapi.Follower{Node: client.New(s.Node.url), Engine: engine, Log: log}
	if s.Listen == "" {
		follower.Run(ctx)
		return nil
	}
	return s.followAndServe(ctx, follower)
}

func (s settings) followAndServe(ctx context.Context, follower *engineapi.Follower) error {
	proxy, err := engineapi.NewProxy(engineapi.ProxyConfig{Node: follower.Node, HTTP: s.HTTP.url, WebSocket: s.WS.url, Ready: follower.Ready, Epoch: follower.Epoch})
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

func readSecret(path string) (secret [32]byte, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return secret, fmt.Errorf("reading --jwt-secret: %w", err)
	}
	digits := strings.TrimPrefix(strings.Trim(string(text), "\ufeff \t\r\n"), "0x")
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != len(secret) {
		return secret, fmt.Errorf("%s must hold 64 hex digits in UTF-8, such as `openssl rand -hex 32` writes", path)
	}
	return [32]byte(decoded), nil
}
