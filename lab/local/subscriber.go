package local

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

// keysPerSubscriber are drawn like those of queries, so some change in every block.
const keysPerSubscriber = 10

// replica is a subscriber's copy of its keys at one block. An absent key has nil.
type replica map[string][]byte

// subscribe keeps a replica by a subscription to changes alone, and has the checker
// judge all of it after each event. So a change that is left out is found too.
func (m *member) subscribe(ctx context.Context, c *client.Client, rng *rand.Rand) {
	for m.r.sleepUntil(ctx, m.r.now()+pollLive) {
		var filter api.Filter
		var keys [][]byte
		for range keysPerSubscriber {
			key := m.r.chain.query(rng).Keys[0]
			filter.Keys, keys = append(filter.Keys, key), append(keys, key)
		}
		start, values, err := c.Get(ctx, api.Finalized, keys...)
		if err != nil {
			continue
		}
		first := make(replica)
		for i, key := range keys {
			first[string(key)] = values[i]
		}
		follower := client.Follower{Nodes: []*client.Client{c}, Filter: filter, Applied: []chain.Ref{start}}
		m.followChanges(ctx, &follower, first)
		follower.Close()
	}
}

func (m *member) followChanges(ctx context.Context, follower *client.Follower, current replica) {
	replicas := map[chain.Ref]replica{follower.Applied[0]: current} // for a rewind, which brings no values
	for {
		event, err := follower.Next(ctx)
		if err != nil {
			return
		}
		head := follower.Applied[len(follower.Applied)-1]
		if event.Type == client.Rewind {
			current = replicas[head]
		}
		current = maps.Clone(current)
		for _, change := range event.Changes {
			current[string(change.Key)] = nil
			if change.Value != nil {
				current[string(change.Key)] = *change.Value
			}
		}
		replicas[head] = current
		maps.DeleteFunc(replicas, func(block chain.Ref, _ replica) bool { return !slices.Contains(follower.Applied, block) })
		if at := m.r.now(); m.r.source.await(ctx, sighting{at: at, block: head}) {
			m.checker.Replica(at, head, current)
		}
	}
}
