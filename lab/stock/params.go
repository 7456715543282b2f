package stock

import (
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// Version 1.2 brings IDONTWANT, which spares some of the duplicates.
var protocols = []protocol.ID{pubsub.GossipSubID_v12}

// meshParams are those that Ethereum's clients and rollups have settled on, at a
// degree of 8. The bounds scale with another degree.
func meshParams(degree int) pubsub.GossipSubParams {
	p := pubsub.DefaultGossipSubParams()
	p.D = degree
	p.Dlo = degree * 3 / 4
	p.Dhi = degree * 3 / 2
	p.Dlazy = 6
	p.Dscore, p.Dout = degree/2, degree/4
	p.HeartbeatInterval = 700 * time.Millisecond
	p.HistoryLength, p.HistoryGossip = 12, 3
	return p
}

// scoreParams reward first deliveries, punish invalid ones and follow the peer
// set's reputation. There is no penalty for delivering too little in the mesh:
// with one message every two seconds it falls on honest peers.
func scoreParams(reputation func(peer.ID) float64) *pubsub.PeerScoreParams {
	return &pubsub.PeerScoreParams{
		AppSpecificScore:          reputation,
		AppSpecificWeight:         10,
		BehaviourPenaltyWeight:    -1,
		BehaviourPenaltyThreshold: 6,
		BehaviourPenaltyDecay:     pubsub.ScoreParameterDecay(2 * time.Minute),
		DecayInterval:             time.Second,
		DecayToZero:               0.01,
		RetainScore:               10 * time.Minute,
		Topics: map[string]*pubsub.TopicScoreParams{topicName: {
			SkipAtomicValidation:           true,
			TopicWeight:                    1,
			TimeInMeshWeight:               0.01,
			TimeInMeshQuantum:              2 * time.Second,
			TimeInMeshCap:                  300,
			FirstMessageDeliveriesWeight:   1,
			FirstMessageDeliveriesDecay:    pubsub.ScoreParameterDecay(5 * time.Minute),
			FirstMessageDeliveriesCap:      20,
			InvalidMessageDeliveriesWeight: -100,
			InvalidMessageDeliveriesDecay:  pubsub.ScoreParameterDecay(time.Hour),
		}},
	}
}

// A peer that is merely slow scores no lower than -10, and is only pruned from
// the mesh. One invalid message silences it.
var scoreThresholds = pubsub.PeerScoreThresholds{
	GossipThreshold:             -20,
	PublishThreshold:            -40,
	GraylistThreshold:           -60,
	OpportunisticGraftThreshold: 1,
}
