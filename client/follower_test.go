package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

const (
	subscribed = `{"result":1}`
	pruned     = `{"error":{"code":-32004,"message":"no longer retained"}}`
)

// scriptedNode reads a subscriber's call, and leaves the rest to a script.
func scriptedNode(t *testing.T, script func(ctx context.Context, conn *websocket.Conn, call string)) *client.Client {
	return impostor(t, func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer conn.CloseNow()
		_, call, _ := conn.Read(r.Context())
		script(r.Context(), conn, string(call))
		conn.Read(r.Context())
	})
}

func say(ctx context.Context, conn *websocket.Conn, messages ...string) {
	for _, m := range messages {
		conn.Write(ctx, websocket.MessageText, []byte(m))
	}
}

func blockAt(height uint64) chain.Ref {
	return chain.Ref{Height: height, Hash: chain.Hash{1, byte(height)}}
}

func hexOf(h chain.Hash) string { return fmt.Sprintf("0x%x", h[:]) }

func applyAfter(parent chain.Ref) string {
	return fmt.Sprintf(`{"params":{"result":{"type":"apply","height":%d,"hash":"%s","parent":"%s"}}}`,
		parent.Height+1, hexOf(chain.Hash{2}), hexOf(parent.Hash))
}

func wantEvent(t *testing.T, f *client.Follower) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	defer f.Close()
	if _, err := f.Next(ctx); err != nil {
		t.Error(err)
	}
}

func TestAFollowerAsksEveryNodeBeforeItGivesUp(t *testing.T) {
	f := &client.Follower{Applied: []chain.Ref{blockAt(0)}, Silence: 300 * time.Millisecond}
	for range 7 {
		f.Nodes = append(f.Nodes, scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) { say(ctx, conn, pruned) }))
	}
	f.Nodes = append(f.Nodes, scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) {
		say(ctx, conn, subscribed, applyAfter(blockAt(0)))
	}))
	wantEvent(t, f)
}

func TestAFollowerAsksABalancerOftenBeforeItGivesUp(t *testing.T) {
	var calls atomic.Int32
	balancer := scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) {
		if calls.Add(1) < 20 {
			say(ctx, conn, pruned)
		} else {
			say(ctx, conn, subscribed, applyAfter(blockAt(0)))
		}
	})
	wantEvent(t, &client.Follower{Nodes: []*client.Client{balancer}, Applied: []chain.Ref{blockAt(0)}, Silence: time.Second})
}

func TestAFollowerGivesUpOnNodesThatAreTooOldOnlyIfAllAre(t *testing.T) {
	old := scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) {
		say(ctx, conn, `{"error":{"code":-32602,"message":"invalid parameters: unknown name"}}`)
	})
	healthy := scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) {
		say(ctx, conn, subscribed, applyAfter(blockAt(0)))
	})
	wantEvent(t, &client.Follower{Nodes: []*client.Client{old, healthy}, Applied: []chain.Ref{blockAt(0)}})

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f := &client.Follower{Nodes: []*client.Client{old}, Applied: []chain.Ref{blockAt(0)}, Silence: 300 * time.Millisecond}
	if _, err := f.Next(ctx); !errors.Is(err, api.ErrInvalidParams) {
		t.Errorf("with only the old node it got %v", err)
	}
}

func TestAFollowerNamesEveryBlockBeforeItGivesUp(t *testing.T) {
	fork := blockAt(60) // the node lacks the later blocks, and has pruned the earlier ones
	f := &client.Follower{Silence: time.Second}
	for height := range uint64(100) {
		f.Applied = append(f.Applied, blockAt(height))
	}
	f.Nodes = append(f.Nodes, scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, call string) {
		if strings.Contains(call, hexOf(fork.Hash)) {
			say(ctx, conn, subscribed, applyAfter(fork))
		} else {
			say(ctx, conn, pruned)
		}
	}))
	wantEvent(t, f)
}

func TestAFollowerWaitsForAnEventThatIsStillArriving(t *testing.T) {
	const silence = time.Second
	node := scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) {
		say(ctx, conn, subscribed)
		w, err := conn.Writer(ctx, websocket.MessageText)
		if err != nil {
			return
		}
		defer w.Close()
		for range 40 {
			fmt.Fprint(w, strings.Repeat(" ", 16<<10))
			time.Sleep(silence / 20)
		}
		fmt.Fprint(w, applyAfter(blockAt(0)))
	})
	wantEvent(t, &client.Follower{Nodes: []*client.Client{node}, Applied: []chain.Ref{blockAt(0)}, Silence: silence})
}

func TestAFollowerNamesEveryBlockThoughAnotherNodeIsDown(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		fork := blockAt(60)
		f := &client.Follower{}
		for height := range uint64(100) {
			f.Applied = append(f.Applied, blockAt(height))
		}
		good := scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, call string) {
			if strings.Contains(call, hexOf(fork.Hash)) {
				say(ctx, conn, subscribed, applyAfter(fork))
			} else {
				say(ctx, conn, pruned)
			}
		})
		down := impostor(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
		f.Nodes = []*client.Client{good, down}
		for failures := 0; ; {
			ctx, cancel := context.WithCancel(t.Context())
			f.Retrying = func(error) {
				failures++
				if interrupted || failures > len(f.Nodes) {
					cancel()
				}
			}
			_, err := f.Next(ctx)
			cancel()
			f.Close()
			if err == nil {
				break
			}
			if failures > len(f.Nodes) {
				t.Fatalf("the node that has the fork was not told of it in its second turn (interrupted: %t)", interrupted)
			}
		}
	}
}

func TestAFollowerGoesBackToItsShortListIfTheLongOneGetsNoAnswer(t *testing.T) {
	f := &client.Follower{Silence: 300 * time.Millisecond}
	for height := range uint64(100) {
		f.Applied = append(f.Applied, blockAt(height))
	}
	f.Nodes = []*client.Client{
		scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) { say(ctx, conn, pruned) }),
		scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, call string) {
			if !strings.Contains(call, hexOf(blockAt(60).Hash)) { // the long list is too slow to arrive
				say(ctx, conn, subscribed, applyAfter(blockAt(99)))
			}
		}),
	}
	wantEvent(t, f)
}

// One node has pruned the blocks. The other has them, but the long list is too slow to reach it.
func TestAFollowerGoesBackToItsShortListHoweverTheLongOneFails(t *testing.T) {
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

// On a slow link with a long queue, one lost packet holds up all that follows for longer than Silence.
func TestAFollowerWaitsLongerEachTimeThatAnEventFallsSilentHalfWay(t *testing.T) {
	const silence, firstBytes = 100 * time.Millisecond, 20_000
	node := scriptedNode(t, func(ctx context.Context, conn *websocket.Conn, _ string) {
		say(ctx, conn, subscribed)
		if message, err := conn.Writer(ctx, websocket.MessageText); err == nil {
			fmt.Fprintf(message, "%*s", firstBytes, "")
			time.Sleep(3 * silence)
			fmt.Fprint(message, applyAfter(blockAt(0)))
			message.Close()
		}
	})
	wantEvent(t, &client.Follower{Nodes: []*client.Client{node}, Applied: []chain.Ref{blockAt(0)}, Silence: silence})
}
