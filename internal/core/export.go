package core

import "github.com/tessel-network/tessel/internal/machine"

// After an answer, a node that does not publish leaves a full shared link alone for yieldFactor times its queue.
const yieldFactor = 16

// exporting is the Env of the policies that send answers. Where those cross a full link that the node shares, it
// counts the wait there as the uplink's own backlog, so that they are rationed as on any full uplink.
//
// The publisher goes first, or its site would fill the link with copies of what is outside already. The
// backlog runs out with time, so every node still answers, whoever keeps the link full.
type exporting struct {
	machine.Env
	publishing func() bool
}

func (e exporting) Link() machine.Link {
	link := e.Env.Link()
	if link.FullBeyond == 0 {
		return link
	}
	wait := link.SharedQueue
	if !e.publishing() {
		wait *= yieldFactor
	}
	link.BulkBacklog += max(wait-link.SinceExport, 0)
	return link
}
