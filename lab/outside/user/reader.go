package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

type reader struct{ genesis *chain.Genesis }

// obey follows the chain until the Follower gives up. Now and then it hangs up, or will not wait.
func (rd reader) obey(ctx context.Context, o order, _ reply) error {
	f := &client.Follower{Filter: o.Filter, Applied: []chain.Ref{rd.genesis.Block().Header.Ref()}, Silence: 2 * time.Second}
	for _, address := range o.Nodes {
		f.Nodes = append(f.Nodes, client.New(address))
	}
	go rd.verify(ctx, f.Nodes[0], o.Filter.Keys)
	for {
		patience := time.Hour
		switch rand.N(40) {
		case 0:
			f.Close()
		case 1:
			patience = rand.N(20 * time.Millisecond)
		}
		waiting, cancel := context.WithTimeout(ctx, patience)
		event, err := f.Next(waiting)
		cancel()
		if err == nil {
			say(reply{"event": event}, nil)
		} else if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

func (rd reader) verify(ctx context.Context, c *client.Client, keys []chain.Bytes) {
	for v := (client.Verifier{Client: c, Genesis: rd.genesis, MaxAge: client.AnyAge}); len(keys) > 0; time.Sleep(20 * time.Millisecond) {
		key, at := keys[rand.N(len(keys))], []api.BlockID{api.Latest, api.Finalized}[rand.N(2)]
		waiting, cancel := context.WithTimeout(ctx, time.Second)
		proved, err := v.Get(waiting, at, key)
		cancel()
		if err == nil {
			say(reply{"answer": proved.Header.Ref(), "key": key, "value": orNull(proved.Values)[0]}, nil)
		} else if errors.Is(err, client.ErrUnverified) {
			say(reply{"unverified": key}, err)
		}
	}
}
