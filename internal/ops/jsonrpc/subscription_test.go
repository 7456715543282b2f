package jsonrpc

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

const eventLetters = 40_000

// largeEvents makes the same event without end, whole and in pieces by turns.
func largeEvents(letter string) Source {
	inPieces := false
	return func(ctx context.Context) (any, error) {
		inPieces = !inPieces
		half := strings.Repeat(letter, eventLetters/2)
		if inPieces {
			return &text{pieces: []string{`"` + half, half + `"`}}, nil
		}
		return half + half, Reserve(ctx, 2<<20)
	}
}

func letterOf(subscription int) string { return string(rune('a' + subscription%26)) }

// replaceSubscriptions keeps a few, and replaces the oldest whenever each has had an event in both ways.
func replaceSubscriptions(ctx context.Context, ws *websocket.Conn) error {
	const atOnce, inAll = 3, 20
	send := func(method string, n int) {
		_ = ws.Write(ctx, websocket.MessageText, []byte(call(method, fmt.Sprintf(`{"n":%d}`, n)))) // the next read fails too
	}
	for id := range atOnce {
		send("large", id+1)
	}
	for oldest := 1; oldest <= inAll; oldest++ {
		for events := map[int]int{}; min(events[oldest], events[oldest+1], events[oldest+2]) < 2; {
			_, raw, err := ws.Read(ctx)
			if err != nil {
				return fmt.Errorf("after %v: %w", events, err)
			}
			var message struct {
				Error  any `json:"error"`
				Params struct {
					ID     int    `json:"subscription"`
					Result string `json:"result"`
				} `json:"params"`
			}
			err = json.Unmarshal(raw, &message)
			id := message.Params.ID
			if err != nil || message.Error != nil || id != 0 && message.Params.Result != strings.Repeat(letterOf(id), eventLetters) {
				return fmt.Errorf("it got %.300s", raw)
			}
			events[id]++
		}
		send("unsub", oldest)
		send("large", oldest+atOnce)
	}
	return nil
}

// A subscription is ended while it sends, waits to send, or waits for memory.
func TestSubscriptionsThatComeAndGoNeitherKeepTheSocketNorTearAMessage(t *testing.T) {
	testmark.Long(t) // a reader that is held up for a second counts as stalled
	f := cramped(t)
	f.server.methods["large"] = Typed(func(ctx context.Context, p size) (uint64, error) {
		return Subscribe(ctx, "large", 0, largeEvents(letterOf(p.N)))
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var all sync.WaitGroup
	for range 4 {
		ws := f.dial()
		all.Go(func() {
			defer ws.CloseNow()
			if err := replaceSubscriptions(ctx, ws); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	f.await("all memory to be free", func() bool { return f.server.Usage().Bytes == 0 })
}
