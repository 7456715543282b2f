package engineapi

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"

	"github.com/tessel-network/tessel/api"
)

// pingPeriod keeps a quiet subscription open through proxies, as the client's own pings end here.
const pingPeriod = 25 * time.Second

// witnessPeriod is for how long a client that has begun to hang may still be given a socket's reads.
const witnessPeriod = 100 * time.Millisecond

var errStopping = api.ErrNotLive.With("this endpoint is stopping")

// socket joins a wallet's WebSocket to one of its own to the client.
type socket struct {
	*Proxy
	wallet, upstream *websocket.Conn
	account          account
	end              context.CancelFunc
	epoch            atomic.Pointer[Epoch] // of its first subscription to logs
	sent             chan struct{}         // closed once the transactions so far have their verdicts; nil before the first
	detour           detour
	witnessing       sync.Mutex
	witnessedAt      time.Time
	hasChain         bool // the client's WebSocket has been seen to have the follower's
}

// serveWebSocket goes on until either side ends.
func (p *Proxy) serveWebSocket(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	if !p.serving.TryRLock() {
		http.Error(w, errStopping.Error(), http.StatusServiceUnavailable)
		return
	}
	p.sockets.Add(1)
	defer p.sockets.Done()
	p.serving.RUnlock()
	checks := p.cfg.Head == nil || p.cfg.Head() != common.Hash{} // or else the first read does
	upstream, err := p.dial(ctx, checks)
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
	wallet.SetReadLimit(maxMessageBytes)
	s := &socket{Proxy: p, wallet: wallet, upstream: upstream, account: account{budget: &p.budget}, end: cancel, hasChain: checks}
	defer context.AfterFunc(p.open, func() { _ = wallet.Close(websocket.StatusGoingAway, errStopping.Message) })() // unless the wallet has gone

	go func() {
		for sleep(ctx, pingPeriod); wallet.Ping(ctx) == nil; {
			sleep(ctx, pingPeriod)
		}
	}()
	go func() {
		s.eachMessage(ctx, upstream, func(from io.Reader) error {
			buffered := readers.Get().(*bufio.Reader)
			defer readers.Put(buffered)
			buffered.Reset(struct{ io.Reader }{io.MultiReader(from)}) // which may be read again after its end, and whose WriteTo would allocate
			return s.write(ctx, func(to io.Writer) error {
				_, err := io.Copy(to, buffered)
				return err
			})
		})
		s.hangUp()
	}()
	s.eachMessage(ctx, wallet, func(from io.Reader) error { return s.take(ctx, from) })
	if s.sent != nil {
		<-s.sent // a wallet may hang up without waiting for its verdicts
	}
}

func (s *socket) hangUp() {
	_ = s.wallet.Close(websocket.StatusTryAgainLater, "the execution client has hung up") // unless the wallet has
}

// take reads a wallet's message. It waits for no answer, so that a transaction holds up only those that follow it.
func (s *socket) take(ctx context.Context, from io.Reader) error {
	held := &hold{account: &s.account}
	text, err := held.read(from)
	if err != nil {
		if held.release(); err == errNoRoom {
			_ = s.wallet.Close(websocket.StatusTryAgainLater, "too many large requests are under way") // it ends either way
		}
		return err
	}
	m := parseMessage(text, s.served)
	if !s.serving.TryRLock() {
		defer held.release()
		answers := make([]*answer, len(m.calls))
		if refuseRest(answers, errStopping); !m.needsReply() {
			return nil
		}
		return s.writeReply(ctx, m, answers)
	}
	var turn chan struct{}
	sent := make(chan struct{})
	if slices.ContainsFunc(m.calls, call.sends) {
		turn, s.sent = s.sent, sent
	}
	s.account.underWay.Go(func() {
		defer s.serving.RUnlock()
		defer held.release()
		if turn != nil {
			<-turn
		}
		answers := s.act(ctx, m, held)
		close(sent)
		if m.isForClient() && !slices.ContainsFunc(answers, func(a *answer) bool { return a != nil }) {
			err := s.admit(ctx)
			if err == nil {
				_ = s.upstream.Write(ctx, websocket.MessageText, m.encode()) // its reader will fail too
				return
			}
			refuseRest(answers, err)
		}
		s.awaitReceipts(ctx, answers, held)
		if m.needsReply() && s.subscribeAndReply(ctx, m, answers) != nil {
			s.end()
		}
	})
	return nil
}

// admit fails unless the client may be read by this socket. That ends with the client's process,
// so the witness is needed once after dialling, and later only to notice a client that hangs.
func (s *socket) admit(ctx context.Context) error {
	s.witnessing.Lock()
	if time.Since(s.witnessedAt) > witnessPeriod {
		defer s.witnessing.Unlock()
		err := s.checkClient(ctx)
		if err == nil && !s.hasChain {
			err = s.checkWebSocket(ctx)
		}
		if err == nil {
			s.witnessedAt, s.hasChain = time.Now(), true
		}
		return err
	}
	s.witnessing.Unlock()
	confirm, err := s.cfg.Admit()
	if err != nil {
		return err
	}
	return confirm()
}

// joinEpoch ties the socket to an epoch, if a message has its first subscription to logs.
func (s *socket) joinEpoch(ctx context.Context, m message, epoch Epoch) {
	if slices.ContainsFunc(m.calls, call.subscribesToLogs) && s.epoch.CompareAndSwap(nil, &epoch) {
		go s.endWith(ctx, epoch)
	}
}

func (s *socket) endWith(ctx context.Context, epoch Epoch) {
	select {
	case <-epoch.ended:
		_ = s.wallet.Close(websocket.StatusTryAgainLater, "a reorg has ended the subscriptions to logs") // unless the wallet has gone
	case <-ctx.Done():
	}
}

// eachMessage returns once reading or handling fails.
func (s *socket) eachMessage(ctx context.Context, from *websocket.Conn, handle func(io.Reader) error) {
	for err := error(nil); err == nil; {
		var message io.Reader
		if _, message, err = from.Reader(ctx); err == nil {
			late := time.AfterFunc(messageTimeout, s.end)
			err = handle(message)
			late.Stop()
		}
	}
}

// write sends the wallet one message. After an error that is left unfinished, and the socket must end.
func (s *socket) write(ctx context.Context, fill func(io.Writer) error) error {
	defer time.AfterFunc(messageTimeout, s.end).Stop()
	message, err := s.wallet.Writer(ctx, websocket.MessageText)
	if err == nil {
		err = fill(message)
	}
	if err != nil {
		return err
	}
	return message.Close()
}
