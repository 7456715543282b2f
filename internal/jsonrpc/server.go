package jsonrpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"

	"github.com/tessel-network/tessel/api"
)

// Config says what a Server serves.
type Config struct {
	Methods Methods
	// Routes are further handlers, by http.ServeMux pattern. One for "GET /{$}"
	// gets the requests that are not WebSocket upgrades.
	Routes map[string]http.Handler
	// Origins are the web origins that may call, besides the server's own.
	// "*" admits all.
	Origins []string
	Log     *slog.Logger
}

// Server answers on one listener.
type Server struct {
	methods Methods
	origins originPolicy
	front   *front
	http    *http.Server
	budget  *semaphore.Weighted
	sockets *semaphore.Weighted
	heavy   chan struct{}
	stop    context.CancelFunc
	serving sync.WaitGroup
	busy    sync.RWMutex // read-locked by each request, so that Close can wait for them
}

// Serve takes over a listener, and answers on it until Close.
func Serve(listener net.Listener, cfg Config) *Server {
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{methods: cfg.Methods, origins: newOriginPolicy(listener.Addr(), cfg.Origins), stop: stop, heavy: make(chan struct{}, heavySlots),
		budget: semaphore.NewWeighted(budgetBytes), sockets: semaphore.NewWeighted(maxWebSockets)}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	s.http = &http.Server{
		Handler:        s.tracked(s.origins.guard(s.routes(cfg.Routes))),
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ReadTimeout:    transferTimeout,
		WriteTimeout:   2 * transferTimeout, // it starts before the body is read
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(cfg.Log.Handler(), slog.LevelWarn),
	}
	s.front = newFront(ctx, netutil.LimitListener(listener, MaxConnections), s)
	s.serving.Go(func() {
		if err := s.http.Serve(s.front); !errors.Is(err, http.ErrServerClosed) {
			cfg.Log.Error("the RPC port has stopped accepting", "error", err)
		}
	})
	return s
}

// Close ends every connection. Once it returns, no method is running.
func (s *Server) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeGrace)
	defer cancel()
	_ = s.http.Shutdown(ctx) // whoever is left is cut off next
	s.front.wait(ctx)
	s.stop()
	_ = s.http.Close()
	s.serving.Wait()
	s.busy.Lock() // never released: a request that comes late is turned away
}

func (s *Server) tracked(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.busy.TryRLock() {
			http.Error(w, "the node is stopping", http.StatusServiceUnavailable)
			return
		}
		defer s.busy.RUnlock()
		next.ServeHTTP(w, r)
	})
}

func (s *Server) routes(extra map[string]http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /{$}", s.servePost)
	for pattern, handler := range extra {
		mux.Handle(pattern, handler)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.Header.Get("Sec-Websocket-Key") != "" {
			s.serveWebSocket(w, r)
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

var (
	errTooLarge = api.ErrLimit.With("a request holds at most %d bytes", MaxRequestBytes)
	errBusy     = api.ErrLimit.With("too many large messages are in flight; try again, or ask for less")
)

func (s *Server) servePost(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	send := func(reply []byte) error {
		w.Header().Set("Content-Length", strconv.Itoa(len(reply)+1))
		_, err := w.Write(append(reply, '\n'))
		return err
	}
	if r.ContentLength > MaxRequestBytes {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		_ = refuse(errTooLarge, send)
		return
	}
	// An error means that the caller has gone, and nobody is left to tell.
	_ = s.exchange(r.Context(), r.Body, r.ContentLength, send)
}

// exchange reads one message and sends its reply, if it needs one. size is the
// message's length, or negative if that is unknown.
func (s *Server) exchange(ctx context.Context, from io.Reader, size int64, send func([]byte) error) error {
	in := borrow()
	defer giveBack(in)
	if _, err := in.ReadFrom(io.LimitReader(from, smallBytes)); err != nil {
		return err
	}
	if in.Len() == smallBytes {
		if size < 0 {
			size = MaxRequestBytes
		}
		if !s.budget.TryAcquire(size) {
			return errors.Join(refuse(errBusy, send), errBusy)
		}
		defer s.budget.Release(size)
		in.Grow(int(size) + bytes.MinRead - smallBytes)
		if _, err := in.ReadFrom(io.LimitReader(from, MaxRequestBytes+1-smallBytes)); err != nil {
			return err
		}
		if in.Len() > MaxRequestBytes {
			return errors.Join(refuse(errTooLarge, send), errTooLarge)
		}
	}
	return s.respond(ctx, in.Bytes(), func(reply []byte) error {
		if len(reply) == 0 {
			return nil
		}
		return send(reply)
	})
}

// respond sends the reply to a message, which is empty if it needs none.
func (s *Server) respond(ctx context.Context, message []byte, send func([]byte) error) error {
	out := borrow()
	defer giveBack(out)
	s.answer(ctx, out, message)
	if held := int64(out.Cap()); out.Len() > smallBytes {
		if !s.budget.TryAcquire(held) {
			*out = bytes.Buffer{}
			return refuse(errBusy, send)
		}
		defer s.budget.Release(held)
	}
	return send(out.Bytes())
}

func refuse(why error, send func([]byte) error) error {
	var out bytes.Buffer
	writeReply(&out, nil, nil, why)
	return send(out.Bytes())
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func borrow() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

func giveBack(b *bytes.Buffer) {
	if b.Cap() <= smallBytes {
		b.Reset()
		buffers.Put(b)
	}
}
