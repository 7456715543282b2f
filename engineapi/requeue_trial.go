package engineapi

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// After trialTime, and leastTrials that have failed, a block ends with what is known to be good. The next goes on from there.
const trialTime, leastTrials = 400 * time.Millisecond, 3

// carriedBytes allows for the prefix that a transaction has in a block.
func (t transaction) carriedBytes() int { return len(t.raw) + 4 }

// trial builds blocks on one parent, of just the transactions that it is given.
type trial struct {
	client     Engine
	parent     common.Hash
	attributes engine.PayloadAttributes
	began      time.Time
	failed     int
}

func (t *trial) isLate() bool { return t.failed >= leastTrials && time.Since(t.began) > trialTime }

func (t *trial) build(ctx context.Context, some []transaction) (*engine.ExecutionPayloadEnvelope, error) {
	raws := []hexutil.Bytes{}
	for _, each := range some {
		raws = append(raws, each.raw)
	}
	return t.buildOf(ctx, raws)
}

// buildOf takes the client's pool for nil.
func (t *trial) buildOf(ctx context.Context, raws []hexutil.Bytes) (built *engine.ExecutionPayloadEnvelope, _ error) {
	err := t.client.call(ctx, &built, "testing_buildBlockV1", t.parent, t.attributes, raws, nil)
	if err != nil {
		t.failed++
	}
	return built, err
}

// longest builds as many of some transactions as fit, in their order. One that cannot be executed is given to leaveOut, and its sender's later ones are left out too.
func (t *trial) longest(ctx context.Context, some []transaction, gasLimit uint64, leaveOut func(transaction, error)) (*engine.ExecutionPayloadEnvelope, error) {
	for {
		built, refusal := t.build(ctx, some)
		if !isRefusal(refusal) || len(some) == 0 {
			return built, refusal
		}
		at, why, err := t.findRefused(ctx, some, gasLimit, refusal)
		if err != nil {
			return nil, err
		}
		refused, rest := some[at], some[at:]
		if some = some[:at:at]; why != nil {
			if leaveOut(refused, why); !t.isLate() {
				some = append(some, slices.DeleteFunc(slices.Clone(rest), func(each transaction) bool { return each.sender == refused.sender })...)
			}
		}
	}
}

// findRefused gives the first transaction that may not be executed. Why is nil if that may only have to wait for the next block.
// The client does not say which one it has refused, but mostly names the sender.
func (t *trial) findRefused(ctx context.Context, some []transaction, gasLimit uint64, refusal error) (at int, why, _ error) {
	words := strings.ToLower(refusal.Error())
	var named, beyondGas, all []int
	gas := uint64(0)
	for i, each := range some {
		if all = append(all, i); strings.Contains(words, hexutil.Encode(each.sender[:])) {
			named = append(named, i)
		}
		if gas += min(each.Gas(), gasLimit+1); gas > gasLimit {
			beyondGas = append(beyondGas, i)
		}
	}
	suspects := all
	if named != nil {
		suspects = named
	} else if beyondGas != nil && strings.Contains(words, lacksGas) {
		suspects = beyondGas
	}
	for len(suspects) > 1 && (suspects[0] == 0 || !t.isLate()) {
		half := len(suspects) / 2
		if _, err := t.build(ctx, some[:suspects[half]]); err == nil {
			suspects = suspects[half:]
		} else if suspects = suspects[:half]; !isRefusal(err) {
			return 0, nil, err
		}
	}
	at = suspects[0]
	mayLackRoom := named == nil && slices.Contains(beyondGas, at)
	if len(suspects) > 1 || (at > 0 && (mayLackRoom || says(refusal, nonceTooLow))) {
		return at, nil, nil
	} else if named == nil { // so the client may be refusing every block
		if _, err := t.build(ctx, some[:at]); err != nil {
			return 0, nil, err
		}
	}
	return at, refusal, nil
}
