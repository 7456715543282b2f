// Package stock is the comparison for the relay, and what the first version
// ran: whole blocks on libp2p's GossipSub, with a scored mesh, over
// the connections that the peer set keeps.
//
// It is no state machine: the library has goroutines and a clock of its own,
// so it runs on real sockets only.
package stock

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

const (
	topicName = "/tessel/blocks/1"
	// The library's defaults would drop a full block, and the end of a reorg's
	// burst of them, without a word.
	maxMessageBytes = 2 * chain.MaxPayloadBytes
	queueMessages   = 256
	// staleBlocks is how far below the head a block is still passed on. The
	// library forgets what it has seen after two minutes, about this many blocks.
	staleBlocks = 60
	// scorePeriod is how often the peer set's scores are copied for the library.
	scorePeriod = time.Second
)

// Mesh is a core.Propagation.
type Mesh struct {
	core    *core.Core
	network *p2p.Network
	host    *host
	topic   *pubsub.Topic
	outbox  chan *chain.Block
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Over is a value for core.Config.Propagation. Close the Mesh outside of a turn.
func Over(network *p2p.Network, degree int) func(*core.Core) core.Propagation {
	return func(c *core.Core) core.Propagation {
		ctx, stop := context.WithCancel(context.Background())
		m := &Mesh{core: c, network: network, outbox: make(chan *chain.Block, queueMessages), stop: stop}
		if err := m.join(ctx, degree); err != nil {
			panic(err) // only for bad options, and the scenario has checked the degree
		}
		m.running.Go(func() { m.publish(ctx) })
		m.copyScores()
		return m
	}
}

func (m *Mesh) join(ctx context.Context, degree int) (err error) {
	m.host, err = newHost(m.network)
	if err != nil {
		return err
	}
	router, err := pubsub.NewGossipSub(ctx, m.host,
		pubsub.WithGossipSubParams(meshParams(degree)),
		pubsub.WithGossipSubProtocols(protocols, pubsub.GossipSubDefaultFeatures),
		pubsub.WithPeerScore(scoreParams(m.host.score), &scoreThresholds),
		pubsub.WithMaxMessageSize(maxMessageBytes),
		pubsub.WithPeerOutboundQueueSize(queueMessages),
		pubsub.WithValidateQueueSize(queueMessages),
		pubsub.WithSubscriptionFilter(pubsub.NewAllowlistSubscriptionFilter(topicName)),
		// A block carries its own signature. An id is marked seen before its
		// message is validated, so it must hash all of the content.
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign),
		pubsub.WithNoAuthor(),
		pubsub.WithMessageIdFn(func(m *pb.Message) string { id := sha256.Sum256(m.Data); return string(id[:]) }),
		// Flooding would have the sequencer upload a copy for every connection.
		pubsub.WithFloodPublish(false),
		pubsub.WithLogger(m.core.Log),
	)
	if err != nil {
		return err
	}
	if err := router.RegisterTopicValidator(topicName, m.validate, pubsub.WithValidatorInline(true)); err != nil {
		return err
	}
	m.topic, err = router.Join(topicName)
	if err != nil {
		return err
	}
	_, err = m.topic.Relay() // the validator delivers, so there is no subscription to drain
	return err
}

// validate decides whether a message is relayed, and delivers it if it is a block.
func (m *Mesh) validate(_ context.Context, from peer.ID, message *pubsub.Message) pubsub.ValidationResult {
	if from == m.host.ID() {
		return pubsub.ValidationAccept
	}
	b, err := api.UnpackBlock(message.Data)
	if err == nil {
		err = m.core.Genesis.VerifyHeader(b.Header)
	}
	if err == nil {
		err = b.Check()
	}
	result := pubsub.ValidationIgnore
	m.network.Call(func() {
		p := m.host.peer(from)
		if err != nil && !errors.Is(err, chain.ErrInvalid) { // else the signer's fault
			result = pubsub.ValidationReject
			if p != nil {
				m.core.Peers.Lied(p, "gossiped a block that was not signed")
			}
			return
		}
		if kept, _ := m.core.OfferBlock(b); p != nil {
			m.core.Peers.Served(p, kept)
			m.core.Announced(p, b.Header)
		}
		if err == nil && b.Header.Height+staleBlocks > m.core.Stages.Head().Height {
			result = pubsub.ValidationAccept
		}
	})
	return result
}

// Publish implements core.Propagation. A block that finds the queue full is
// left for peers to fetch.
func (m *Mesh) Publish(b *chain.Block) {
	select {
	case m.outbox <- b:
	default:
	}
}

func (m *Mesh) publish(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case b := <-m.outbox:
			if err := m.topic.Publish(ctx, api.PackBlock(b)); err != nil && ctx.Err() == nil {
				m.core.Log.Warn("could not gossip a block", "block", b.Header.Ref(), "err", err)
			}
		}
	}
}

func (m *Mesh) copyScores() {
	m.host.rescore(m.core.Peers.Score)
	m.core.Env.After(scorePeriod, m.copyScores)
}

// Rate is not measured.
func (m *Mesh) Rate() float64 { return 0 }

// UplinkOf is the same for every peer, since GossipSub does not tell it.
func (m *Mesh) UplinkOf(*machine.Peer) float64 { return 100e6 / 8 }

// Cost is unknown too.
func (m *Mesh) Cost(*chain.Header) (pushed, fetched float64) { return 0, 0 }

// Follow does nothing: the router stays subscribed.
func (m *Mesh) Follow(bool) {}

// Deliver is always false: nothing is known of a block until all of it is here.
func (m *Mesh) Deliver(*chain.Header) bool { return false }

func (m *Mesh) Joined(p *machine.Peer)               { m.host.add(p) }
func (m *Mesh) Left(p *machine.Peer)                 { m.host.remove(p) }
func (m *Mesh) Received(*machine.Peer, wire.Message) {}

// Close stops the library.
func (m *Mesh) Close() error {
	m.stop()
	m.running.Wait()
	return nil
}

// PublishSegment does nothing, as GossipSub carries only whole blocks.
func (m *Mesh) PublishSegment(*segment.Segment) {}

// Toll is always zero.
func (m *Mesh) Toll(*machine.Peer, bool) time.Duration { return 0 }
