package datagram

import (
	"github.com/tessel-network/tessel/internal/machine"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// This file fits the transport's own traffic to the uplink. Reports and polls grow with losses and
// delays, so without a budget for the whole node they keep a thin link full once it has filled.

const (
	// Reports may take reportShare of the uplink, and polls that are repeated in a hurry pollShare.
	reportShare = 0.1
	pollShare   = 0.01

	// One peer in pollersPart is reckoned to poll the node as a bystander, even if none sends it pieces.
	pollersPart = 4

	// Reports shrink with the rest of the upkeep, but only to leastReportRoom, since they also end the queue.
	leastReportRoom = 0.25

	pollBytes        = UDPBytes + signalOverhead
	plainReportBytes = pollBytes + reportBytes
)

// reportSpacing is the time between the reports to each peer that sends pieces, if all are to fit their share.
// Peers are told of it, or they would only poll for the reports that are put off.
func (n *Node) reportSpacing() time.Duration {
	senders := max(len(n.down.parents)+n.down.answerers.count(), len(n.bystanders.links)/pollersPart)
	room := max(machine.Link{Crowding: n.crowding.queue}.Room(), leastReportRoom)
	return congestion.Time(float64(senders*plainReportBytes), reportShare*room*n.upRate()*(1-n.upDoubt()))
}

// mayPoll reports whether some polls fit their share, and if so charges for them.
func (n *Node) mayPoll(now time.Duration, count int) bool {
	perSecond := pollShare * n.upRate()
	if n.polls.Available(now, tokenbucket.Limit{Rate: perSecond, Burst: perSecond}) <= 0 {
		return false
	}
	n.polls.Spend(float64(count * pollBytes))
	return true
}
