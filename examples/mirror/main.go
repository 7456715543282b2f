// Command mirror keeps a copy of a chain's state in SQLite, through reorgs, failures of
// nodes, and its own restarts. It starts from a scan of the finalized state, so any node will do.
// After that, the nodes must retain every block that it has yet to apply. With a devnet running, and in this directory:
//
//	go run . -db mirror.db 127.0.0.1:7401
//	sqlite3 mirror.db 'select hex(key), hex(value) from state limit 3'
//
// It is a module of its own, so that the node does not depend on SQLite.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

const (
	retryPause = 200 * time.Millisecond
	// refusalTime is how long a scan that has begun waits for its node, before it begins again at the next.
	refusalTime  = 2 * time.Minute
	pageEntries  = 10_000
	maxDoublings = 6
)

func main() {
	path := flag.String("db", "mirror.db", "the database, which is made if it is missing")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: mirror [-db FILE] NODE...")
	}
	follower := &client.Follower{Retrying: func(err error) { log.Print("trying again: ", err) }}
	for _, address := range flag.Args() {
		follower.Nodes = append(follower.Nodes, client.New(address))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := mirror(ctx, *path, follower, func(e api.ChangeEvent) { log.Printf("%s %d: %d keys", e.Type, e.Height, len(e.Changes)) })
	if ctx.Err() == nil {
		log.Fatal(err)
	}
}

// mirror runs until ctx ends or it fails, and reports each event once it is committed.
func mirror(ctx context.Context, path string, follower *client.Follower, committed func(api.ChangeEvent)) (err error) {
	db, err := open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	follower.Applied, err = appliedOrCopied(ctx, db, follower)
	if err != nil {
		return err
	}
	defer follower.Close()
	for {
		event, err := follower.Next(ctx)
		if err != nil {
			return err
		}
		err = db.commit(event)
		if err != nil {
			return err
		}
		committed(event)
	}
}

// appliedOrCopied gives a new mirror the finalized state. It tries the follower's nodes in turn, as
// the follower will, until one has given all of it or ctx ends.
func appliedOrCopied(ctx context.Context, db database, follower *client.Follower) ([]chain.Ref, error) {
	doublings := 0 // of a page's time, since the link may only be slow
	for turn := 0; ; turn++ {
		applied, err := db.applied()
		if err != nil || len(applied) > 0 {
			return applied, err
		}
		var nodeErr error
		var scanner *client.Scanner // which stays with one node, even behind a balancer
		err = db.start(func(cursor *chain.Bytes) (page api.ScanPage, _ error) {
			for began := time.Now(); ; time.Sleep(retryPause) {
				attempt, cancel := context.WithTimeout(ctx, cmp.Or(follower.Silence, client.DefaultSilence)<<doublings)
				if scanner == nil {
					scanner, nodeErr = follower.Nodes[turn%len(follower.Nodes)].Scanner(attempt)
				}
				if scanner != nil {
					page, nodeErr = scanner.ScanState(attempt, api.ScanQuery{Cursor: cursor, Limit: pageEntries})
				}
				cancel()
				// The node keeps the scan's block while it refuses, as it does in every deep reorg.
				refused := errors.Is(nodeErr, api.ErrNotLive) || errors.Is(nodeErr, api.ErrLimit)
				if !refused || cursor == nil || time.Since(began) > refusalTime {
					return page, nodeErr
				} else if follower.Retrying != nil {
					follower.Retrying(nodeErr)
				}
			}
		})
		if scanner != nil {
			scanner.Close()
		}
		if err == nil {
			continue
		}
		if nodeErr == nil {
			return nil, err
		}
		if errors.Is(nodeErr, context.DeadlineExceeded) {
			doublings = min(doublings+1, maxDoublings)
		}
		if follower.Retrying != nil && ctx.Err() == nil {
			follower.Retrying(err)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(retryPause):
		}
	}
}
