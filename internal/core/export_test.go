package core

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

type linkEnv struct {
	machine.Env
	link machine.Link
}

func (e linkEnv) Link() machine.Link { return e.link }

func TestAtAFullSharedLinkThePublisherAnswersFirstAndEveryNodeInTheEnd(t *testing.T) {
	backlog := func(publishing bool, since time.Duration) time.Duration {
		link := machine.Link{FullBeyond: 10 * time.Millisecond, SharedQueue: 500 * time.Millisecond, SinceExport: since}
		return exporting{linkEnv{link: link}, func() bool { return publishing }}.Link().ExportWait
	}
	if backlog(true, 0) == 0 || backlog(true, time.Second) > 0 {
		t.Error("the publisher does not wait for just its own answer")
	}
	if backlog(false, time.Second) == 0 || backlog(false, 10*time.Second) > 0 {
		t.Error("another node does not wait longer, or waits for good")
	}
}
