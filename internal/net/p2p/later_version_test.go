package p2p

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

func TestAHeaderOrCertificateOfALaterVersionIsSkippedAndIsNoOffence(t *testing.T) {
	// The version is the first byte after "tessel/" that is 2.
	inVersion := func(m wire.Message, version byte, more int) []byte {
		content := append(wire.Append(nil, m), make([]byte, more)...)
		frame := append(binary.AppendUvarint(nil, uint64(len(content))), content...)
		domain := frame[bytes.Index(frame, []byte("tessel/")):]
		domain[bytes.IndexByte(domain, 2)] = version
		return append(frame, frameOf(&note{stream: m.Kind().Stream(), Number: 9})...)
	}
	for _, m := range []wire.Message{
		&wire.Announce{Header: new(chain.Header)},
		&wire.Status{Best: new(chain.Header)},
		&wire.Headers{ID: 7, Headers: []*chain.Header{{}}},
		&wire.Finality{Certificate: new(chain.Certificate)},
	} {
		tooMany := m.Kind().Spec().MaxBytes + 1 - wire.Size(m)
		for _, c := range []struct {
			version        byte
			more, offences int
		}{{1, 0, 1}, {3, 0, 0}, {2, tooMany, 1}, {3, tooMany, 0}} {
			version, offences := c.version, c.offences
			victim := start(t, Config{})
			intrude(t, Config{}, victim).mustOpen(t, streamProtocols[m.Kind().Stream()]).Write(inVersion(m, version, c.more))
			victim.await("a verdict", func() bool { return len(victim.garbled)+len(victim.notes) > 0 })
			victim.Call(func() {
				if len(victim.garbled) != offences {
					t.Errorf("%s in version %d, with %d more bytes: offences %v", m.Kind(), version, c.more, victim.garbled)
				} else if offences == 0 && m.Kind().IsAnswer() && (len(victim.replies) != 1 || victim.replies[0].(*wire.Refusal).ID != 7) {
					t.Errorf("the asker got %v", victim.replies)
				}
			})
		}
	}
}
