package engineapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	// copyTimeout is how long a transaction may take to reach a majority. A node waits 5 s for its verdict.
	copyTimeout = 3 * time.Second
	// stragglerWait is how long the others are waited for once a majority has answered. That covers one which has lost its disk.
	stragglerWait = 250 * time.Millisecond
	// termPeriod is how often a member looks whether it knows a term yet.
	termPeriod = 5 * time.Millisecond

	transactionPath, poolPath, removedPath = "/transaction", "/pool", "/removed"
)

var errNotCopied = api.ErrOutcomeUnknown.With("one signer has the transaction, but a majority has not confirmed it; send it again")

// holdings is what one member tells another: what it has, and those of its blocks that the other is known to lack.
type holdings struct {
	Final  uint64
	Has    []removedID
	Blocks removedBlocks
}

// poolCall gives a member a transaction, or asks for its pool. It shows that to a leader only once it knows
// the leader's term, and from then on confirms no copy for an earlier one. So no copy that counts is missed.
type poolCall struct {
	Term        uint64
	Transaction []byte
	decoded     transaction // if that has been done already; it is not sent
}

// ServeHTTP answers the other members. It trusts whoever calls.
func (q *Requeue) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err == nil {
		body, err = q.answer(r.Context(), r.URL.Path, body)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = w.Write(body) // if the other has gone, nobody is left to tell
}

func (q *Requeue) answer(ctx context.Context, request string, body []byte) ([]byte, error) {
	switch request {
	case transactionPath:
		return q.takeCopies(body)
	case poolPath:
		var asked poolCall
		if err := rlp.DecodeBytes(body, &asked); err != nil {
			return nil, err
		} else if !q.awaitTerm(ctx, asked.Term) {
			return nil, errors.New("it has yet to hear of this leader")
		}
		pool, err := q.readWaiting(ctx)
		if err != nil {
			return nil, err
		}
		return rlp.EncodeToBytes(pool)
	case removedPath:
		return q.merge(body)
	}
	return nil, errors.New("no such request")
}

// takeCopies says of each transaction whether this member counts as holding it.
func (q *Requeue) takeCopies(encoded []byte) ([]byte, error) {
	var copies []poolCall
	if err := rlp.DecodeBytes(encoded, &copies); err != nil {
		return nil, err
	}
	q.tendSoon()
	verdicts, err := q.putInPool(copies)
	if err != nil {
		return nil, err
	}
	held, term := make([]bool, len(copies)), q.lead().Term
	for i, err := range verdicts { // a block, or a later version, may have overtaken a copy
		held[i] = (err == nil || says(err, nonceTooLow) || says(err, outbid)) && term <= copies[i].Term
	}
	return rlp.EncodeToBytes(held)
}

func (q *Requeue) copyTo(url string) *batcher {
	b, _ := q.toMember.LoadOrStore(url, &batcher{send: func(copies []poolCall) (verdicts []error, _ error) {
		ctx, cancel := context.WithTimeout(context.Background(), copyTimeout)
		defer cancel()
		var held []bool
		reply, err := q.postToMember(ctx, url+transactionPath, copies)
		if err != nil || rlp.DecodeBytes(reply, &held) != nil || len(held) != len(copies) {
			return nil, errNotCopied
		}
		for _, isHeld := range held {
			verdicts = append(verdicts, map[bool]error{false: errNotCopied}[isHeld])
		}
		return verdicts, nil
	}})
	return b.(*batcher)
}

// merge saves the blocks in another member's holdings, and returns this one's.
func (q *Requeue) merge(encoded []byte) ([]byte, error) {
	var theirs holdings
	if err := rlp.DecodeBytes(encoded, &theirs); err != nil {
		return nil, err
	}
	q.Forget(theirs.Final)
	if err := q.add(theirs.Blocks); err != nil {
		return nil, err
	}
	return q.holdingsFor(theirs.Has)
}

func (q *Requeue) holdingsFor(other []removedID) ([]byte, error) {
	q.mu.Lock()
	saved, final := q.saved, q.final
	q.mu.Unlock()
	return rlp.EncodeToBytes(holdings{final, saved.ids(), saved.without(other)})
}

// poolWasLost has the next Gather ask again, though the term is the same.
func (q *Requeue) poolWasLost() {
	q.gathering.Lock()
	defer q.gathering.Unlock()
	q.gathered.Store(nil)
}

// Gather has a new leader learn what a majority has saved, and what waits in their pools. Its own client may never have
// had those. Call it with the client at the group's head. It returns at once if it has succeeded in this term.
func (q *Requeue) Gather(ctx context.Context) error {
	q.gathering.Lock()
	defer q.gathering.Unlock()
	lead := q.lead()
	if q.hasGathered(lead) {
		return nil
	}
	var mu sync.Mutex
	var theirs [][]byte
	err := q.withMajority(ctx, func(ctx context.Context, url string) error {
		var pool [][]byte
		encoded, err := q.postToMember(ctx, url+poolPath, poolCall{Term: lead.Term})
		if err == nil {
			err = errors.Join(rlp.DecodeBytes(encoded, &pool), q.exchangeWith(ctx, url))
		}
		mu.Lock()
		defer mu.Unlock()
		theirs = append(theirs, pool...)
		return err
	})
	if err == nil {
		err = q.fillPool(ctx, theirs)
	}
	if err == nil {
		q.gathered.Store(&lead)
	}
	return err
}

func (q *Requeue) lead() (lead journal.Lead) {
	if q.cfg.Group != nil {
		lead, _ = q.cfg.Group.Lead()
	}
	return lead
}

// awaitTerm is needed since a standby may announce a term a moment after its leader.
func (q *Requeue) awaitTerm(ctx context.Context, term uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	for q.lead().Term < term && ctx.Err() == nil {
		sleep(ctx, termPeriod)
	}
	return q.lead().Term >= term
}

func (q *Requeue) hasGathered(lead journal.Lead) bool {
	gathered := q.gathered.Load()
	return q.cfg.Group == nil || (gathered != nil && *gathered == lead)
}

// fillPool keeps transactions, and offers the client those that it lacks. It may refuse any.
func (q *Requeue) fillPool(ctx context.Context, raws [][]byte) error {
	known, err := q.heldInPool(ctx)
	if err != nil {
		return err
	}
	seen := map[string]bool{}
	for _, t := range q.kept.all() {
		seen[string(t.raw)] = true
	}
	var offered []func() error
	for _, raw := range raws {
		if !seen[string(raw)] {
			seen[string(raw)] = true
			if t, ok := decodeTransaction(raw); ok {
				q.kept.add(t, raw, false, time.Now())
			}
		}
		if !known[string(raw)] {
			known[string(raw)] = true
			offered = append(offered, q.toPoolAgain.add(ctx, poolCall{Transaction: raw}))
		}
	}
	for _, verdict := range offered {
		if err := verdict(); err != nil && !isRefusal(err) {
			return err
		}
	}
	return nil
}

func (q *Requeue) heldInPool(ctx context.Context) (map[string]bool, error) {
	raws, err := q.readPool(ctx)
	return setOf(raws), err
}

// neededOf is how many of the other members make a majority with this one.
func neededOf(others []string) int { return (len(others) + 1) / 2 }

// withMajority calls ask for every other member, and fails unless that succeeds for enough of them.
func (q *Requeue) withMajority(ctx context.Context, ask func(ctx context.Context, url string) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	others := q.cfg.Others()
	results := make(chan error, len(others))
	for _, url := range others {
		go func() { results <- ask(ctx, url) }()
	}
	var failures error
	needed := neededOf(others)
	for range others {
		if err := <-results; err != nil {
			failures = errors.Join(failures, err)
		} else if needed--; needed == 0 {
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		}
	}
	if needed > 0 {
		return fmt.Errorf("sharing transactions with a majority of the group: %w", failures)
	}
	return nil
}

// exchangeWith leaves both members with all that either has saved. It first only names its own, and then sends those that the other lacks.
func (q *Requeue) exchangeWith(ctx context.Context, url string) error {
	ours, err := q.holdingsFor(q.snapshot().ids())
	if err != nil {
		return err
	}
	theirs, err := q.postToMember(ctx, url+removedPath, rlp.RawValue(ours))
	if err != nil {
		return err
	}
	if ours, err = q.merge(theirs); err == nil {
		_, err = q.postToMember(ctx, url+removedPath, rlp.RawValue(ours))
	}
	return err
}

// copyToMajority returns once enough members have a transaction. The other copies go on, but are not tried again.
func (q *Requeue) copyToMajority(term uint64, raw []byte) error {
	if q.lead().Term != term { // so the next leader may have read this pool already
		return errNotCopied
	}
	needed, answered := context.WithCancel(context.Background())
	defer answered()
	others := q.cfg.Others()
	results := make(chan bool, len(others))
	for _, url := range others {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), copyTimeout)
			defer cancel()
			for { // since a member that is a block behind may not yet see the sender's money
				err := q.copyTo(url).pass(ctx, poolCall{Term: term, Transaction: raw})
				if err != nil {
					sleep(needed, firstPause)
				}
				if err == nil || ctx.Err() != nil || needed.Err() != nil {
					results <- err == nil
					return
				}
			}
		}()
	}
	for missing, left := neededOf(others), len(others); missing > 0; left-- {
		if left < missing {
			return errNotCopied
		} else if <-results {
			missing--
		}
	}
	return nil
}

func (q *Requeue) postToMember(ctx context.Context, url string, value any) ([]byte, error) {
	body, _ := rlp.EncodeToBytes(value) // which cannot fail for these types
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := q.cfg.Members.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s: %.200s", url, response.Status, bytes.TrimSpace(reply))
	}
	return reply, err
}
