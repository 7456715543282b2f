package wire

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

func TestOnlyALaterVersionExcusesAnOverlongMessage(t *testing.T) {
	b := append(Append(nil, &Finality{Certificate: new(chain.Certificate)}), make([]byte, 64)...)
	if _, err := Decode(b); err == nil || errors.Is(err, chain.ErrLaterVersion) {
		t.Errorf("the present version: %v", err)
	}
	if _, err := Decode(bytes.Replace(b, []byte("finality\x02"), []byte("finality\x03"), 1)); !errors.Is(err, chain.ErrLaterVersion) {
		t.Errorf("a later version: %v", err)
	}
}
