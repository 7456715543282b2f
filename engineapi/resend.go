package engineapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/api"
)

const (
	// resendPeriod is how often a round begins, and the age at which a transaction is sent again.
	resendPeriod = 3 * time.Second
	// leastRest follows even a long round. In that time the node's limit on the proxy's own address makes room for maxNeedless.
	leastRest = resendPeriod / 2
	// maxNeedless is how many transactions that were not lost a round may send. That is half of what a node lets one address send.
	maxNeedless = 150
	// sendersAtOnce is how many senders a round serves at a time.
	sendersAtOnce = 16
)

// Resend sends accepted transactions again while they are in no block, until ctx ends. A leader that fails
// loses its pool, and a reorg drops transactions. Their senders' later ones would then wait for ever.
// Before it returns, it takes up to 3 s to put those that wait into the client's pool.
func (p *Proxy) Resend(ctx context.Context) {
	r := resender{Proxy: p}
	var err error
	for sleep(ctx, resendPeriod); ctx.Err() == nil; {
		hadFailed, began := err != nil, time.Now()
		if err = r.round(ctx, began); err != nil && !hadFailed && ctx.Err() == nil {
			p.warnOfLoss(err)
		}
		sleep(ctx, max(resendPeriod-time.Since(began), leastRest))
	}
	r.handOver(context.WithoutCancel(ctx))
}

// handOver gives the client's pool what a reorg has removed since the last round. The next run knows only that pool.
func (r *resender) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, resendPeriod)
	defer cancel()
	reading, stopReading := context.WithTimeout(ctx, resendPeriod/2)
	defer stopReading()
	_, err := r.reclaimer.run(reading, false)
	if err == nil && r.ledger.isEmpty() {
		return
	}
	if err = errors.Join(err, r.findSpent(ctx, time.Now())); err != nil {
		r.warnOfLoss(err)
	}
	r.share.begin(resendPeriod)
	eachSender(r.ledger.queues(), func(queue []*transaction) { r.refill(ctx, queue, nil) })
}

func (p *Proxy) warnOfLoss(err error) {
	p.cfg.Log.Warn("some lost transactions may not be sent again", "error", err)
}

type resender struct {
	*Proxy
	seen     ref          // the client's head when the ledger was last compared with it
	final    uint64       // the number of its final block then
	needless atomic.Int64 // in this round
	share    share

	inherited uint64 // the highest block that may have a transaction which an earlier run accepted
}

func (r *resender) round(ctx context.Context, now time.Time) error {
	if r.isCatchingUp() { // so it cannot say what is in a block
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	pool, poolErr := r.readPool(ctx)
	_, reclaimErr := r.reclaimer.run(ctx, r.seen != ref{} && r.final >= r.inherited)
	if err := r.findSpent(ctx, now); err != nil {
		return errors.Join(poolErr, reclaimErr, err)
	}
	lingering := r.ledger.queues()
	for sender, queue := range lingering {
		if lingering[sender] = slices.DeleteFunc(queue, func(t *transaction) bool { return now.Sub(t.keptAt) < resendPeriod }); len(lingering[sender]) == 0 {
			delete(lingering, sender)
		}
	}
	if poolErr == nil {
		r.share.begin(resendPeriod)
		eachSender(lingering, func(queue []*transaction) { r.refill(ctx, queue, pool) })
	}
	// A sender's first transaction holds up its others, so that is sent in every round, and they only once.
	r.needless.Store(0)
	r.share.begin(resendPeriod - leastRest)
	eachSender(lingering, func(queue []*transaction) { r.resend(ctx, queue[0]) })
	eachSender(lingering, func(queue []*transaction) {
		if queue[0].acceptedTwice {
			r.resendBlindly(ctx, queue[1:])
			return
		}
		for _, t := range queue[1:] {
			if !t.resent {
				r.resend(ctx, t)
			}
		}
	})
	return errors.Join(poolErr, reclaimErr)
}

// eachSender takes them in a random order, but first those who have used this proxy in this run.
func eachSender(queues map[common.Address][]*transaction, serve func([]*transaction)) {
	var serving errgroup.Group
	serving.SetLimit(sendersAtOnce)
	var own, others [][]*transaction
	for _, queue := range queues {
		if slices.ContainsFunc(queue, func(t *transaction) bool { return t.callers != "" }) {
			own = append(own, queue)
		} else {
			others = append(others, queue)
		}
	}
	for _, queue := range append(own, others...) {
		serving.Go(func() error {
			serve(queue)
			return nil
		})
	}
	_ = serving.Wait() // none fails
}

// readPool returns what is in the client's pool. The ledger gets the pending transactions that it lacks, as after a restart.
func (r *resender) readPool(ctx context.Context) (map[common.Hash]bool, error) {
	content, err := r.poolContent(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the execution client's pool, for which it must serve txpool_content: %w", err)
	}
	pool := map[common.Hash]bool{}
	for part, senders := range content {
		for sender, byNonce := range senders {
			for nonce, found := range byNonce {
				if pool[found.Hash] = true; part == "pending" {
					r.adopt(ctx, &transaction{slot: slot{sender, nonce}, hash: found.Hash})
				}
			}
		}
	}
	return pool, nil
}

// poolContent has the hashes of the pending and the queued transactions, by sender and nonce.
type poolContent map[string]map[common.Address]map[uint64]struct {
	Hash common.Hash `json:"hash"`
}

// poolContent decodes the reply as it comes, since senders can make it hundreds of megabytes.
func (r *resender) poolContent(ctx context.Context) (poolContent, error) {
	response, err := r.post(ctx, []byte(`{"jsonrpc":"2.0","id":1,"method":"txpool_content","params":[]}`))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var reply struct {
		Result poolContent    `json:"result"`
		Error  *ethereumError `json:"error"`
	}
	if err = json.UnmarshalRead(response.Body, &reply); reply.Error != nil {
		err = reply.Error
	}
	return reply.Result, err
}

func (r *resender) adopt(ctx context.Context, t *transaction) {
	if old := r.ledger.at(t.slot); (old != nil && old.hash == t.hash) || r.ledger.isCancelled(t) {
		return
	}
	if r.rpc.CallContext(ctx, &t.raw, rawTransactionMethod, t.hash) == nil && len(t.raw) > 0 {
		r.ledger.keep(t)
	}
}

// findSpent brings the ledger up to date with the client's chain.
func (r *resender) findSpent(ctx context.Context, now time.Time) error {
	chain := Engine{r.rpc}
	final, finalErr := chain.blockIfAny(ctx, rpc.FinalizedBlockNumber)
	head, headErr := chain.blockAt(ctx, rpc.LatestBlockNumber)
	same, err := chain.blockIfAny(ctx, rpc.BlockNumber(r.seen.number))
	if err := errors.Join(finalErr, headErr, err); err != nil {
		return err
	}
	if same != r.seen {
		r.ledger.reorg(now)
	}
	if r.seen == (ref{}) {
		r.inherited = max(r.inherited, head.number)
	}
	r.seen, r.final = head, final.number
	var newlySpent []*transaction
	for queues := range slices.Chunk(slices.Collect(maps.Values(r.ledger.queues())), maxBatchCalls) {
		calls, nonces := make([]rpc.BatchElem, len(queues)), make([]hexutil.Uint64, len(queues))
		for i, queue := range queues {
			calls[i] = rpc.BatchElem{Method: nonceMethod, Args: []any{queue[0].sender, head.hash}, Result: &nonces[i]}
		}
		err := r.rpc.BatchCallContext(ctx, calls)
		for i, queue := range queues {
			if err := errors.Join(err, calls[i].Error); err != nil {
				return fmt.Errorf("asking the execution client for nonces: %w", err)
			}
			for _, t := range queue {
				if t.nonce < uint64(nonces[i]) {
					newlySpent = append(newlySpent, t)
				}
			}
		}
	}
	for some := range slices.Chunk(newlySpent, maxBatchCalls/(1+maxReplaced)) {
		if err := r.settle(ctx, some, head); err != nil {
			return err
		}
	}
	r.ledger.prune(final.number, now)
	return nil
}

// settle takes transactions whose nonces are spent at some head. It drops those of which no version is in a block,
// so that a reorg does not revive one which its sender has cancelled by another route.
func (r *resender) settle(ctx context.Context, spent []*transaction, head ref) error {
	var versions []*transaction
	for _, t := range spent {
		versions = append(versions, t.versions()...)
	}
	calls, receipts := make([]rpc.BatchElem, len(versions)), make([]*struct{}, len(versions))
	for i, v := range versions {
		calls[i] = rpc.BatchElem{Method: "eth_getTransactionReceipt", Args: []any{v.hash}, Result: &receipts[i]}
	}
	if err := r.rpc.BatchCallContext(ctx, calls); err != nil {
		return fmt.Errorf("asking the execution client for receipts: %w", err)
	}
	chain := Engine{r.rpc}
	if same, err := chain.blockIfAny(ctx, rpc.BlockNumber(head.number)); same != head {
		return cmp.Or(err, errors.New("a reorg has cut the round short"))
	}
	executed, unknown := map[slot]*transaction{}, map[slot]bool{}
	for i, v := range versions {
		if receipts[i] != nil {
			executed[v.slot] = v
		} else if calls[i].Error != nil {
			unknown[v.slot] = true
		}
	}
	for _, t := range spent {
		if v := executed[t.slot]; v != nil || unknown[t.slot] {
			r.ledger.spend(t, cmp.Or(v, t), head.number)
		} else {
			r.ledger.drop(t)
		}
	}
	return nil
}

// refill puts a sender's transactions back into the client's pool. Behind one that is refused, it offers none that was refused before.
func (r *resender) refill(ctx context.Context, queue []*transaction, pool map[common.Hash]bool) {
	blocked := false
	for _, t := range queue {
		var err error
		if !pool[t.hash] {
			if (blocked && t.poolRefuses) || !r.share.allows(t) {
				continue
			}
			err = r.putInPool(ctx, t)
		}
		_, refused := errors.AsType[rpc.Error](err)
		switch {
		case err == nil:
			t.unwanted.Store(false)
		case !refused:
			return
		case !t.poolRefuses:
			t.resent = false // the sequencer's verdict may have changed too
		}
		t.poolRefuses, blocked = refused, blocked || refused
	}
}

// resend sends one transaction at the proxy's own cost. Acceptance shows a loss, unless the sequencer accepts a repeat too.
// Then only blocks show one, by taking all that were sent again and no more.
func (r *resender) resend(ctx context.Context, t *transaction) {
	if !r.share.allows(t) {
		return
	}
	leftOut := t.firstLeftOut
	t.acceptedTwice = false
	if r.needless.Add(1) > maxNeedless || r.sendAgain(ctx, t, "") != nil {
		return
	}
	t.acceptedTwice = !leftOut && r.acceptsRepeat(ctx, t)
	if t.acceptedTwice {
		r.needless.Add(1)
		return
	}
	r.needless.Add(-1)
	r.resendAfter(ctx, t)
}

// acceptsRepeat sends a transaction that has just been accepted, within its wallet's limit or else the proxy's own.
func (r *resender) acceptsRepeat(ctx context.Context, t *transaction) bool {
	err := r.sendOnce(ctx, t.raw, t.callers)
	if errors.Is(err, api.ErrLimit) {
		err = r.sendOnce(ctx, t.raw, "")
	}
	return err == nil
}

// resendBlindly sends as many as the round may, to a sequencer that does not show which it has lost.
func (r *resender) resendBlindly(ctx context.Context, queue []*transaction) {
	for i, t := range queue {
		if !r.share.allows(t) || r.needless.Add(1) > maxNeedless {
			t.firstLeftOut = i > 0
			return
		}
		_ = r.sendAgain(ctx, t, "") // the next round tries again
	}
}

// resendAfter sends all that follow a lost transaction, since a sequencer keeps few of those that wait behind a gap.
// They count against their wallet's limit, and its new ones wait meanwhile, so the backlog shrinks however fast it sends.
func (r *resender) resendAfter(ctx context.Context, lost *transaction) {
	r.recovering.Store(lost.sender, nil)
	defer r.recovering.Delete(lost.sender)
	for next := (slot{lost.sender, lost.nonce + 1}); ctx.Err() == nil; {
		t := r.ledger.at(next)
		if t == nil {
			return
		} else if !r.share.allows(t) {
			t.resent, t.firstLeftOut = false, true // so the next round goes on from here
			return
		}
		switch err := r.sendAgain(ctx, t, t.callers); {
		case err == nil || errors.Is(err, api.ErrRejected):
			next.nonce++
		case errors.Is(err, api.ErrLimit):
			sleep(ctx, firstPause)
		default:
			return
		}
	}
}

func (r *resender) sendAgain(ctx context.Context, t *transaction, callers string) error {
	err := r.sendOnce(ctx, t.raw, callers)
	if rejected := errors.Is(err, api.ErrRejected); rejected || err == nil {
		t.resent, t.firstLeftOut = true, false
		t.unwanted.Store(rejected && !showsSlotTaken(err) && t.poolRefuses)
	}
	return err
}

// slotTaken has the words in which Ethereum's clients say that a nonce is in use. They have no code for that, so wallets go by these too.
var slotTaken = regexp.MustCompile(`(?i)already ?(known|imported)|\bknown transaction|nonce too low|old ?nonce|replacement`)

// showsSlotTaken reports whether the sequencer has rejected a transaction because it has that, or another with its nonce.
func showsSlotTaken(rejection error) bool { return slotTaken.MatchString(rejection.Error()) }
