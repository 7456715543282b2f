package main

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/node"
)

// forbidden refuses a block that writes the key.
type forbidden string

func (key forbidden) Check(b *chain.Block) error {
	for write := range b.Diff.Writes() {
		if string(write.Key) == string(key) {
			return errors.New("it writes a forbidden key")
		}
	}
	return nil
}

type embedder struct {
	genesis *chain.Genesis
	node    *node.Node
	callers sync.WaitGroup
}

func (e *embedder) obey(ctx context.Context, o order, r reply) (err error) {
	switch o.Op {
	case "start":
		e.node, err = node.Start(node.Config{Genesis: e.genesis, DataDir: o.Dir, Listen: o.Listen, RPC: o.RPC, Bootstrap: o.Nodes, History: o.History,
			AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, AllowStaleStart: true, Log: slog.Default(),
			Rule: forbidden(o.Forbidden), RuleName: "no " + o.Forbidden})
		if n := e.node; err == nil {
			e.callers.Go(func() { follow(ctx, n) })
			for range 3 {
				e.callers.Go(func() { ask(n, o.Filter.Keys[0]) })
			}
		}
	case "close": // amid the calls
		err = e.node.Close()
		e.callers.Wait()
	case "count":
		var open []os.DirEntry
		open, err = os.ReadDir("/proc/self/fd")
		r["descriptors"], r["goroutines"] = len(open), runtime.NumGoroutine()
	default:
		err = unknown(o)
	}
	return err
}

func ask(n *node.Node, key chain.Bytes) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		n.Status()
		n.Report()
		_, _ = n.Block(api.Finalized)
		header, values, err := n.Get(api.Latest, key)
		if errors.Is(err, node.ErrStopped) {
			return
		} else if err == nil {
			say(reply{"answer": header.Ref(), "key": key, "value": orNull(values)[0]}, nil)
		}
	}
}

func follow(ctx context.Context, n *node.Node) {
	changes, err := n.Changes(api.Filter{})
	for err == nil {
		var event api.ChangeEvent
		if event, err = changes.Next(ctx); err == nil {
			say(reply{"event": event}, nil)
		}
	}
}
