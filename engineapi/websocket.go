package engineapi

import (
	"context"
	"net/http"
	"time"

	"github.com/coder/websocket"
)

// pingPeriod keeps a quiet subscription open through proxies, as the client's own pings end here.
const pingPeriod = 25 * time.Second

// serveWebSocket joins a wallet to a connection of its own to the client, until either ends.
func (p *Proxy) serveWebSocket(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	upstream, _, err := websocket.Dial(ctx, p.cfg.WebSocket, &websocket.DialOptions{HTTPClient: p.http})
	if err != nil {
		http.Error(w, "the execution client's WebSocket does not answer", http.StatusServiceUnavailable)
		return
	}
	defer upstream.CloseNow()
	wallet, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true}) // which admits any origin
	if err != nil {
		return
	}
	defer wallet.CloseNow()
	upstream.SetReadLimit(-1)
	wallet.SetReadLimit(maxMessageBytes)

	go func() {
		for sleep(ctx, pingPeriod); wallet.Ping(ctx) == nil; {
			sleep(ctx, pingPeriod)
		}
	}()
	go func() {
		eachMessage(ctx, upstream, func(text []byte) error { return write(ctx, wallet, text) })
		_ = wallet.Close(websocket.StatusTryAgainLater, "the execution client has hung up") // unless the wallet has
	}()
	eachMessage(ctx, wallet, func(text []byte) error {
		m := parseMessage(text)
		if m.isForClient() && !p.isCatchingUp() {
			return write(ctx, upstream, m.encode())
		} else if reply := p.answer(ctx, m); len(reply) > 0 {
			return write(ctx, wallet, reply)
		}
		return nil
	})
}

// eachMessage returns once reading or handling fails.
func eachMessage(ctx context.Context, from *websocket.Conn, handle func([]byte) error) {
	for {
		if _, text, err := from.Read(ctx); err != nil || handle(text) != nil {
			return
		}
	}
}

func write(ctx context.Context, to *websocket.Conn, text []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return to.Write(ctx, websocket.MessageText, text)
}
