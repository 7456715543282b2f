package engineapi

import (
	"context"
	"errors"
	"slices"
	"testing"
)

func TestTransactionsThatArriveDuringACallShareTheNextInOrderAndEachGetsItsOwnVerdict(t *testing.T) {
	calls, refusal := make(chan []uint64), errors.New("odd")
	b := batcher{send: func(batch []poolCall) (verdicts []error, _ error) {
		var terms []uint64
		for _, call := range batch {
			terms, verdicts = append(terms, call.Term), append(verdicts, []error{nil, refusal}[call.Term%2])
		}
		calls <- nil // that it has begun
		calls <- terms
		return verdicts, nil
	}}
	outcomes := []func() error{b.add(t.Context(), poolCall{Term: 0})}
	<-calls
	abandoned, cancel := context.WithCancel(t.Context())
	b.add(abandoned, poolCall{Term: 9})
	cancel()
	for term := range uint64(3) {
		outcomes = append(outcomes, b.add(t.Context(), poolCall{Term: 1 + term}))
	}
	if first, _, second := <-calls, <-calls, <-calls; !slices.Equal(first, []uint64{0}) || !slices.Equal(second, []uint64{1, 2, 3}) {
		t.Error("the calls had", first, second)
	}
	for i, outcome := range outcomes {
		if err := outcome(); (err == refusal) != (i%2 == 1) {
			t.Errorf("transaction %d got %v", i, err)
		}
	}
}
