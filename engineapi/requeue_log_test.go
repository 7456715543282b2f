package engineapi

import (
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
)

// stubbornPool always shows the same transactions, as geth's does without --txpool.nolocals.
type stubbornPool struct{ has []transaction }

func (p *stubbornPool) Inspect() map[string]map[common.Address]map[uint64]string {
	queued := map[common.Address]map[uint64]string{}
	for _, t := range p.has {
		queued[t.sender] = map[uint64]string{t.nonce: ""}
	}
	return map[string]map[common.Address]map[uint64]string{"queued": queued}
}

func (p *stubbornPool) ContentFrom(common.Address) any {
	queued := map[uint64]any{}
	for _, t := range p.has {
		queued[t.nonce] = map[string]any{"hash": t.Hash()}
	}
	return map[string]any{"queued": queued}
}

func (p *stubbornPool) GetRawTransactionByHash(hash common.Hash) hexutil.Bytes {
	return p.has[slices.IndexFunc(p.has, func(t transaction) bool { return t.Hash() == hash })].raw
}

// loggedRig is a lone Signer's Requeue, whose client's pool keeps all that it is told to.
type loggedRig struct {
	*keptRig
	stubborn stubbornPool
	dir      string
	closer   io.Closer
}

func newLoggedRig(t *testing.T) *loggedRig {
	r, server := &loggedRig{keptRig: newKeptRig(t), dir: t.TempDir()}, rpc.NewServer()
	check(t, errors.Join(server.RegisterName("eth", &r.pool), server.RegisterName("debug", &r.pool), server.RegisterName("eth", &r.stubborn), server.RegisterName("txpool", &r.stubborn)))
	t.Cleanup(server.Stop)
	r.cfg.Client = rpc.DialInProc(server)
	r.restart(false)
	t.Cleanup(func() { r.closer.Close() })
	return r
}

// restart also takes a first look, as a signer soon does.
func (r *loggedRig) restart(hasRun bool) {
	r.Helper()
	if r.closer != nil {
		check(r.T, r.closer.Close())
	}
	var err error
	r.Requeue, err = OpenRequeue(r.cfg)
	check(r.T, err)
	r.closer, err = r.keepIn(r.dir, hasRun)
	check(r.T, errors.Join(err, r.tend(r.Context(), look{now: time.Now()})))
}

// stick has the pool hold on to all that is kept.
func (r *loggedRig) stick() (raws [][]byte) {
	for _, raw := range r.kept.raws() {
		r.stubborn.has = append(r.stubborn.has, r.kept.withHash(crypto.Keccak256Hash(raw)).transaction)
	}
	return r.kept.raws()
}

func (r *loggedRig) wantKept(nonces ...uint64) {
	r.Helper()
	var kept []uint64
	for _, t := range r.vet(r.kept.raws()) {
		kept = append(kept, t.nonce)
	}
	if !slices.Equal(kept, nonces) {
		r.Fatalf("it keeps the nonces %v, and not %v", kept, nonces)
	}
}

func (r *loggedRig) onlyFile() string {
	r.Helper()
	paths, err := r.log.files()
	if err != nil || len(paths) != 1 {
		r.Fatalf("the log is in %v: %v", paths, err)
	}
	return paths[0]
}

func TestAWaitingTransactionThatWasGivenUpStaysOutThoughThePoolHasItBack(t *testing.T) {
	for name, giveUp := range map[string]func(*loggedRig){
		"unpaid": func(r *loggedRig) {
			r.accept(0)
			r.pool.refusal = errors.New(lacksFunds)
			r.wantOffered(overdueAfter, 0, 1)
		},
		"expired": func(r *loggedRig) {
			old := *r.kept.entries()[0]
			old.since = old.since.Add(-keptFor - time.Second)
			check(r.T, os.WriteFile(r.onlyFile(), loggedEntries{uint64(old.since.UnixMilli()), []sentEntry{r.kept.entries()[0].sent()}}.encode(), 0o600))
			r.wantOffered(keptFor + time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLoggedRig(t)
			r.accept(1)
			later := r.stick()
			giveUp(r)
			for restarts := range 3 {
				if r.wantKept(); len(r.vet(later)) != 0 {
					t.Fatalf("after %d restarts a block may take it", restarts)
				}
				r.restart(true)
			}
			r.pool.refusal = errors.New(outbid)
			if err := r.send(1, 10, 1); !errors.Is(err, api.ErrNotLive) || !r.kept.suspectsPool() {
				t.Error("another with its nonce got", err)
			}
		})
	}
}

func TestWhatWaitsOutlivesARestartOfTheSignerAndItsClientInItsLastVersion(t *testing.T) {
	r := newLoggedRig(t)
	r.accept(0, 1)
	r.pool.refusal = errors.New(lacksFunds)
	r.wantOffered(overdueAfter, 0, 1)
	r.pool.refusal = nil
	r.accept(1, 2)
	check(t, r.send(2, 20, 0))
	want := r.kept.raws()
	for range 2 {
		r.restart(true)
		if r.wantKept(1, 2); !slices.EqualFunc(r.kept.raws(), want, slices.Equal) {
			t.Fatal("it has an earlier version")
		}
	}
}

func TestOnlyASignerThatHasRunWithoutALogAdoptsThePool(t *testing.T) {
	r := newLoggedRig(t)
	r.accept(3)
	r.stick()
	check(t, os.Remove(r.onlyFile()))
	r.restart(false)
	r.wantKept()
	r.restart(true)
	r.wantKept()
	check(t, os.Remove(r.onlyFile()))
	r.restart(true)
	r.stubborn.has = nil
	r.restart(true)
	r.wantKept(3)
}

func TestATornLogKeepsWhatIsWholeAndADamagedOneRevivesNothing(t *testing.T) {
	r := newLoggedRig(t)
	r.accept(5, 6)
	file, err := os.ReadFile(r.onlyFile())
	check(t, errors.Join(err, os.WriteFile(r.onlyFile(), file[:len(file)-9], 0o600)))
	r.restart(true)
	r.wantKept(5)

	check(t, r.dropKept(r.kept.nextStamp(0), []transaction{r.kept.entries()[0].transaction}))
	file, err = os.ReadFile(r.onlyFile())
	file[len(file)-9] ^= 1
	check(t, errors.Join(err, os.WriteFile(r.onlyFile(), file, 0o600)))
	r.restart(true)
	r.wantKept()
}

func TestADropThatCannotBeSavedIsNotConfirmedAndATransactionIs(t *testing.T) {
	r := newLoggedRig(t)
	r.accept(0)
	check(t, errors.Join(r.log.closeFile(), os.RemoveAll(r.dir)))
	r.accept(1)
	drop := (&keptEntry{transaction{slot: slot{r.kept.entries()[0].sender, 1}}, r.kept.nextStamp(0), time.Now()}).sent()
	r.Requeue.pool.tending.Lock() // so that no look outlasts the test
	for range 2 {
		if r.takeCopies([]sentEntry{drop})[0] {
			t.Error("it was confirmed")
		}
	}
	check(t, errors.Join(os.Mkdir(r.dir, 0o700), r.log.compact(r.kept)))
	r.restart(true)
	r.wantKept(0)
}

func TestTheLogForgetsWhatIsSpent(t *testing.T) {
	r := newLoggedRig(t)
	for range uint64(40) {
		check(t, r.send(r.pool.next, math.MaxInt64, 512<<10))
		r.pool.next++
		r.wantOffered(overdueAfter)
	}
	if file, err := os.Stat(r.onlyFile()); err != nil || file.Size() > 2*logSlackKiB<<10 {
		t.Errorf("it has %d bytes: %v", file.Size(), err)
	}
}
