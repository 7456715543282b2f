package datagram

import (
	"bytes"
	"encoding/hex"
	"os"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// The vectors were made from the document alone, with another language's cryptography.
func TestThePublishedVectorsHold(t *testing.T) {
	document, err := os.ReadFile("../../../docs/protocol/datagram.md")
	if err != nil {
		t.Fatal(err)
	}
	var secret [SecretBytes]byte
	for i := range secret {
		secret[i] = byte(i)
	}
	report := &Report{
		Largest: 9, Covers: 9, Gaps: []Gap{{Back: 3, Count: 2}}, Queue: 9984 * time.Microsecond,
		Grant: tokenbucket.Limit{Rate: 1 << 20, Burst: 8 << 10}, Parity: true,
	}
	s := NewSealer(secret)
	for _, r := range []Run{
		{Seq: 7, Sent: 0x102, Class: Tip, Number: 5, Shape: Shape{Bytes: 5, Count: 2}, Pieces: 2},
		{Seq: 1<<20 + 1, Sent: 0x102, Class: Signal, Report: report},
	} {
		packet := s.seal(r.appendPlain(s.appendHeader(nil, r.Seq), []byte("abcde")), 0, r.Seq)
		if text := hex.EncodeToString(packet); !bytes.Contains(document, []byte("\n"+text+"\n")) {
			t.Errorf("the document lacks %s", text)
		}
	}
}
