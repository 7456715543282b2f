package chain_test

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

func TestAnEmptyValueIsNotTakenForADelete(t *testing.T) {
	diff := chain.NewDiff([]chain.Write{{Key: []byte("k"), Value: []byte{}}})
	if err := diff.Check(); !errors.Is(err, chain.ErrInvalid) {
		t.Error("the diff's check gives", err)
	}
}
