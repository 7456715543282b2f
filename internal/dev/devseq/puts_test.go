package devseq

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

func TestASequencerThatHasFailedPromisesNoBlockForAPut(t *testing.T) {
	s := &Sequencer{trail: []*chain.Header{refchain.NewNetwork(1).Genesis.Block().Header}, failed: errors.New("the node has stopped")}
	if height, err := s.Put([]byte("key"), []byte("value")); err == nil {
		t.Error("it promised block", height)
	}
}
