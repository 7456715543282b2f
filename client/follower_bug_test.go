package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/client"
)

// One node has pruned the blocks. The other has them, but the long list is too slow to reach it.
func TestBugAFollowerGoesBackToItsShortListHoweverTheLongOneFails(t *testing.T) {
	for name, c := range map[string]struct {
		hangsUp  bool
		patience time.Duration // the caller's, for each Next
	}{
		"the node hangs up first":   {true, time.Minute},
		"the caller's context ends": {false, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &client.Follower{Silence: 400 * time.Millisecond}
			defer f.Close()
			for height := range uint64(100) {
				f.Applied = append(f.Applied, blockAt(height))
			}
			f.Nodes = []*client.Client{
				scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) { say(ctx, conn, pruned) }),
				scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, call string) {
					if !strings.Contains(call, hexOf(blockAt(60).Hash)) {
						say(ctx, conn, subscribed, applyAfter(blockAt(99)))
					} else if c.hangsUp {
						conn.CloseNow()
					}
				}),
			}
			all, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for all.Err() == nil {
				ctx, cancel := context.WithTimeout(all, c.patience)
				_, err := f.Next(ctx)
				if cancel(); err == nil {
					return
				}
			}
			t.Error("no event came")
		})
	}
}
