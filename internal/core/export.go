package core

import "github.com/tessel-network/tessel/internal/machine"

// After an answer, a node that does not publish leaves a full shared link alone for yieldFactor times its queue.
const yieldFactor = 16

// exporting is the Env of the policies that send answers. It says how long those wait that cross a full link which the node shares.
//
// The publisher goes first, or its site would fill the link with copies of what is outside already.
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
	link.ExportWait = max(wait-link.SinceExport, 0)
	return link
}
