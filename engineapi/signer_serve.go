package engineapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/unixsock"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/inbox"
)

const (
	socketName, unwindPath = "signer.sock", "/unwind/"
	// readyLag is by how many blocks a standby's client may trail, and still be ready.
	readyLag = 2
)

var errNotLeading = api.ErrNotLive.With("this signer does not lead, or its execution client is not at the head")

// serve answers the operator on a socket, and the other members on their port.
func (s *Signer) serve() error {
	socket, err := unixsock.Listen(filepath.Join(s.cfg.Dir, socketName))
	if err != nil {
		return err
	}
	s.serveOn(socket, s.unwindHandler(s.unwindAtLeader))
	if s.member == nil {
		return nil
	}
	listener, err := net.Listen("tcp", s.members.listen)
	if err != nil {
		return fmt.Errorf("listening for the other members' transactions, on the port after the group's: %w", err)
	}
	mux := s.unwindHandler(s.unwindHere)
	if s.builder != nil {
		mux.Handle("/", s.builder.requeue)
	}
	s.serveOn(tls.NewListener(listener, s.members.tls), mux)
	return nil
}

func (s *Signer) serveOn(listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: callTimeout, ErrorLog: log.New(io.Discard, "", 0)} // a refused member logs that itself
	s.closers = append(s.closers, server)
	go server.Serve(listener)
}

func (s *Signer) isNearTip() bool {
	reached, tip := s.builder.reached.Load(), s.member.Journal().State().Base
	return reached != 0 && (tip == nil || tip.Height < reached+readyLag)
}

// isOnChain is false while the client has yet to follow an unwind.
func (s *Signer) isOnChain() bool {
	if !s.builder.moving.TryRLock() {
		return false
	}
	defer s.builder.moving.RUnlock()
	reached, tip := s.builder.reached.Load(), s.member.Journal().State().Base
	return reached != 0 && (tip == nil || reached <= tip.Height+1)
}

// Inbox takes the transactions that nodes forward. It is for a signer that builds.
func (s *Signer) Inbox() http.Handler {
	handler := inbox.Handler{Accept: s.accept}
	if s.member != nil {
		handler.Group = s.member
	}
	return handler
}

func (s *Signer) accept(ctx context.Context, raw []byte) (err error) {
	began := time.Now()
	defer func() { s.metrics.noteTransaction(time.Since(began), err) }()
	if !s.leading.Load() || s.builder.reached.Load() == 0 || !s.builder.moving.TryRLock() {
		return errNotLeading
	}
	defer s.builder.moving.RUnlock()
	return s.builder.requeue.Accept(ctx, raw)
}

// Ready fails unless the signer signs, or as a standby could.
func (s *Signer) Ready() error {
	if s.member != nil {
		lead, _ := s.member.Lead()
		if err := s.members.votes(); err != nil {
			return err
		} else if reason := s.members.own().Reason; reason != "" {
			return errors.New(reason)
		} else if s.members.status.Load().Leader == "" {
			return errors.New("the group has no leader")
		} else if s.builder != nil && !s.isNearTip() {
			return errors.New("the execution client is not at the head")
		} else if s.builder != nil && !s.heardAll.Load() && !s.builder.requeue.hasHeard(s.members.answering()) {
			return errors.New("this member has yet to get the other members' transactions; check that the port after the group's is open")
		} else if !lead.Mine {
			return nil
		}
	}
	if failure := s.failure.Load(); failure != nil && *failure != nil {
		return *failure
	} else if !s.leading.Load() {
		return errors.New("the signer is starting")
	}
	return nil
}

// Unwind has the signers give up their blocks above a height. Dir is that of any one that runs on this machine.
func Unwind(ctx context.Context, dir string, height uint64) error {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return unixsock.Dial(ctx, filepath.Join(dir, socketName))
	}
	err := askToUnwind(ctx, &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}, "http://signer", height)
	if err == errUnreached {
		return fmt.Errorf("no signer is running in %s", dir)
	}
	return err
}

var (
	errUnreached    = errors.New("the signer cannot be reached")
	errMaybeUnwound = errors.New("the chain may have been unwound, so look at its head before you try again")
)

func askToUnwind(ctx context.Context, by *http.Client, url string, height uint64) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(url, unwindPath, height), nil)
	if err != nil {
		return err
	}
	response, err := by.Do(request)
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return errUnreached
	} else if err != nil {
		return fmt.Errorf("%w: %w", errMaybeUnwound, err)
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(response.Body) // the status says enough
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusMisdirectedRequest:
		return errNotLeading
	}
	return errors.New(string(bytes.TrimSpace(reason)))
}

func (s *Signer) unwindHandler(unwind func(context.Context, uint64) error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc(unwindPath+"{height}", func(w http.ResponseWriter, r *http.Request) {
		height, err := strconv.ParseUint(r.PathValue("height"), 10, 64)
		if err == nil {
			err = unwind(r.Context(), height)
		}
		if err == errNotLeading {
			http.Error(w, err.Error(), http.StatusMisdirectedRequest)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
	return mux
}

func (s *Signer) unwindAtLeader(ctx context.Context, height uint64) error {
	err := s.unwindHere(ctx, height)
	if s.member != nil {
		for _, url := range s.members.urls() {
			if err == errNotLeading || err == errUnreached {
				err = askToUnwind(ctx, s.members.client, url, height)
			}
		}
	}
	if err == errNotLeading || err == errUnreached {
		return errors.New("nothing was unwound, since no signer is ready to build; try again")
	}
	return err
}

// unwindHere waits for a moment between two blocks.
func (s *Signer) unwindHere(ctx context.Context, height uint64) error {
	if s.builder == nil {
		return errors.New("this signer signs whatever its source has, so unwind that")
	}
	done := make(chan error, 1)
	for s.leading.Load() && s.isElected() && ctx.Err() == nil {
		select {
		case s.orders <- func() { done <- s.unwind(context.WithoutCancel(ctx), height) }:
			return <-done
		case <-time.After(leadPeriod):
		}
	}
	return errNotLeading
}

func (s *Signer) isElected() bool {
	if s.member == nil {
		return true
	}
	lead, _ := s.member.Lead()
	return lead.Mine
}

func (s *Signer) unwind(ctx context.Context, height uint64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	b := s.builder
	if b.head != s.sequencer.Head().Ref() { // a block has just been sealed
		if err := s.sequencer.Lead(ctx); err != nil {
			return errNotLeading
		}
	}
	if final := max(s.first.Height, s.nodeFinal.Load()); height < final || height >= b.head.Height {
		return fmt.Errorf("the height must be at least %d, which is final, and below %d, which is the head", final, b.head.Height)
	}
	to, err := s.cfg.Node.Header(ctx, api.AtHeight(height))
	if err != nil {
		return err
	}
	return b.requeue.Unwind(ctx, s.numberAt(height), func() error {
		if err := s.sequencer.Unwind(to); errors.Is(err, sequencer.ErrUndecided) {
			return fmt.Errorf("%w: %w", errMaybeUnwound, err)
		} else if err != nil {
			return err
		}
		s.cfg.Log.Info("unwound the chain", "from", b.head.Height, "to", height)
		_ = b.Rewind(ctx, to.Ref()) // the next Lead tries again
		return nil
	})
}

type signerMetrics struct {
	step, transactions *prometheus.HistogramVec
	blockBytes         prometheus.Histogram
}

func newSignerMetrics() signerMetrics {
	seconds := prometheus.ExponentialBuckets(0.001, 2, 14)
	return signerMetrics{
		step: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "tessel_signer_step_seconds", Buckets: seconds,
			Help: "How long a block takes to build and check, and then to seal."}, []string{"step"}),
		transactions: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "tessel_signer_transaction_seconds", Buckets: seconds,
			Help: "How long a transaction waits for its verdict."}, []string{"outcome"}),
		blockBytes: prometheus.NewHistogram(prometheus.HistogramOpts{Name: "tessel_signer_block_bytes", Buckets: prometheus.ExponentialBuckets(1<<10, 2, 11),
			Help: "The sizes of the blocks that this signer has signed."}),
	}
}

func (m signerMetrics) noteTransaction(took time.Duration, err error) {
	outcome := "rejected"
	switch {
	case err == nil:
		outcome = "accepted"
	case errors.Is(err, api.ErrNotLive):
		outcome = "deferred"
	case errors.Is(err, api.ErrOutcomeUnknown):
		outcome = "unknown"
	}
	m.transactions.WithLabelValues(outcome).Observe(took.Seconds())
}

// Metrics are the signer's and its group's.
func (s *Signer) Metrics() []prometheus.Collector {
	all := []prometheus.Collector{s.metrics.step, s.metrics.transactions, s.metrics.blockBytes}
	if s.member != nil {
		all = append(all, s.member.Metrics())
	}
	return all
}
