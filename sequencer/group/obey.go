package group

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tessel-network/tessel/internal/util/unixsock"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// Obey implements journal.Log.
func (g *Group) Obey(sequencer journal.Commands) { g.operator.commands.Store(&sequencer) }

// obey has a sequencer, which may be nil, carry out a command.
func obey(ctx context.Context, sequencer journal.Commands, r request) error {
	switch {
	case sequencer == nil:
		return rejection{errors.New("the leader's sequencer is not open; try again")}
	case r.Op == opSettle && r.Force:
		return sequencer.Adopt(ctx, r.Block)
	case r.Op == opSettle:
		return sequencer.Settle(ctx, r.Block)
	case r.Op == opOverrule:
		return sequencer.Overrule(ctx, r.Block.Hash)
	case r.Op == opRules:
		return sequencer.SubmitRules(ctx, r.Record, r.Force)
	}
	return rejection{fmt.Errorf("this is a lone signer's journal, and the command %q is for a group", r.Op)}
}

// endStopTime outlasts a round of the lead, which members that have stopped pass on every 2 s.
const endStopTime = 5 * time.Second

// endStop tries each leader for a while, with overrule or adopt.
func (o *operator) endStop(ctx context.Context, r request) error {
	for began := time.Now(); ; {
		err := o.atLeader(ctx, r)
		if err != nil && strings.Contains(err.Error(), unknownCommand) {
			err = rejection{fmt.Errorf("the leader runs release %s, which cannot overrule; upgrade it", oldestRelease)}
		}
		if !errors.Is(err, journal.ErrRejected) || r.Forwarded || time.Since(began) > endStopTime || ctx.Err() != nil || !o.pause(retryPause) {
			return err
		}
	}
}

// ServeAlone has a lone signer take its commands from At, in a directory that it has locked.
// It joins this package and package sequencer; an embedder does not need it.
func ServeAlone(dir string, sequencer journal.Commands) (io.Closer, error) {
	socket, err := unixsock.Listen(socketPath(dir))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &loneSocket{socket: socket, cancel: cancel}
	s.serving.Go(func() {
		serve(socket, answerer(ctx, func(ctx context.Context, r request) (response, error) { return response{}, obey(ctx, sequencer, r) }))
	})
	return s, nil
}

type loneSocket struct {
	socket  net.Listener
	cancel  context.CancelFunc
	serving sync.WaitGroup
}

func (s *loneSocket) Close() error {
	defer s.serving.Wait()
	s.cancel()
	return s.socket.Close()
}
