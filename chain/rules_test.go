package chain_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

func numberedKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32))
}
func numberedPublic(n byte) chain.Bytes { return chain.Bytes(numberedKey(n)[32:]) }

// ruledGenesis has sequencer key 1, finality key 2, and needs two of the rules keys 11, 12 and 13.
func ruledGenesis() *chain.Genesis {
	return &chain.Genesis{
		ChainID: 7, Sequencers: []chain.Sequencer{{FromHeight: 1, PublicKey: numberedPublic(1)}}, FinalityKey: numberedPublic(2),
		Rules: &chain.Rules{Keys: []chain.Bytes{numberedPublic(11), numberedPublic(12), numberedPublic(13)}, Threshold: 2},
	}
}

func signedRecord(t *testing.T, r *chain.Record, keys ...byte) *chain.Record {
	t.Helper()
	for _, key := range keys {
		var err error
		if r, err = r.Signed(numberedKey(key)); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func rotation(g *chain.Genesis, from uint64, key byte) *chain.Record {
	r := g.NextRecord()
	r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: from, PublicKey: numberedPublic(key)})
	return r
}

func TestARecordChangesTheKeysAndNotTheNetwork(t *testing.T) {
	g := ruledGenesis()
	r := rotation(g, 10, 3)
	r.FinalityKey = numberedPublic(4)
	fresh, old := chain.SignCertificate(g.Network(), chain.Ref{Height: 5}, numberedKey(4)), chain.SignCertificate(g.Network(), chain.Ref{Height: 5}, numberedKey(2))
	next, err := g.With(signedRecord(t, r, 13, 11).Certified(fresh))
	if err != nil {
		t.Fatal(err)
	}
	if next.Network() != g.Network() || g.Record() != nil || g.VerifyCertificate(old) != nil {
		t.Error("the network or the first genesis has changed")
	}
	if next.VerifyCertificate(old) == nil || next.VerifyCertificate(fresh) != nil || !bytes.Equal(next.SequencerKey(10), numberedPublic(3)) {
		t.Error("the record's keys are not in force")
	}
	if height, changed := g.FirstChange(next); !changed || height != 10 {
		t.Errorf("the first change is at %d, %t", height, changed)
	}
	if sameSequencers := (&chain.Genesis{Sequencers: next.Sequencers}); sameSequencers.KeysHash() == next.KeysHash() {
		t.Error("the hash of the keys leaves out a new finality key")
	}
	file, _ := json.Marshal(next)
	if read, err := chain.ParseGenesis(file); err != nil || read.Record().ID() != r.ID() || read.KeysHash() != next.KeysHash() {
		t.Errorf("the file with the record in it does not read back: %v", err)
	}
	if _, err := chain.ParseGenesis(bytes.Replace(file, []byte(`"fromHeight":10`), []byte(`"fromHeight":11`), 1)); err == nil {
		t.Error("a file was taken whose keys are not its record's")
	}
}

func TestARecordIsRefusedWithItsReason(t *testing.T) {
	g := ruledGenesis()
	for want, edit := range map[string]func(*chain.Record) *chain.Record{
		"signed by 1 of": func(r *chain.Record) *chain.Record {
			r = signedRecord(t, r, 11, 1)
			r.Signatures = append(r.Signatures, r.Signatures[0])
			return r
		},
		"signed by 0 of":  func(r *chain.Record) *chain.Record { r = signedRecord(t, r, 11, 12); r.FinalHeight++; return r },
		"another network": func(r *chain.Record) *chain.Record { r.GenesisHash[0]++; return signedRecord(t, r, 11, 12) },
		"founding key": func(r *chain.Record) *chain.Record {
			r.Sequencers = r.Sequencers[1:]
			return signedRecord(t, r, 11, 12)
		},
		"1 to 255":      func(r *chain.Record) *chain.Record { r.Sequencers = slices.Repeat(r.Sequencers, 128); return r },
		"above the one": func(r *chain.Record) *chain.Record { r.Sequencers[1].FromHeight = 1; return r },
		"no certificate": func(r *chain.Record) *chain.Record {
			r.FinalityKey = numberedPublic(4)
			return signedRecord(t, r, 11, 12)
		},
		"not one of its": func(r *chain.Record) *chain.Record {
			r.FinalityKey = numberedPublic(4)
			return signedRecord(t, r, 11, 12).Certified(chain.SignCertificate(g.Network(), chain.Ref{Height: 5}, numberedKey(2)))
		},
		"missing": func(*chain.Record) *chain.Record { return nil },
	} {
		if _, err := g.With(edit(rotation(g, 10, 3))); !errors.Is(err, chain.ErrBadRecord) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestTheHighestNumberWinsAndThenTheLowerHash(t *testing.T) {
	g := ruledGenesis()
	better, worse := signedRecord(t, rotation(g, 10, 3), 11, 12), signedRecord(t, rotation(g, 20, 3), 11, 12)
	if a, b := better.ID().Hash, worse.ID().Hash; bytes.Compare(a[:], b[:]) > 0 {
		better, worse = worse, better
	}
	g, err := g.With(worse)
	if err == nil {
		g, err = g.With(better)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range []*chain.Record{worse, better, signedRecord(t, better, 13, 11)} {
		if _, err := g.With(r); !errors.Is(err, chain.ErrOldRecord) {
			t.Errorf("record %s: %v", r.ID(), err)
		}
	}
	if _, err := g.With(signedRecord(t, g.NextRecord(), 12, 13)); err != nil {
		t.Error(err)
	}
}

func TestARecordReadsBackOnlyWhole(t *testing.T) {
	g := ruledGenesis()
	r := signedRecord(t, rotation(g, 10, 3), 11, 12).Certified(chain.SignCertificate(g.Network(), chain.Ref{Height: 5}, numberedKey(2)))
	encoded := r.Encode()
	file, _ := json.Marshal(r)
	decoded, err := chain.DecodeRecord(encoded)
	parsed, parseErr := chain.ParseRecord(file)
	if !reflect.DeepEqual(decoded, r) || !reflect.DeepEqual(parsed, r) {
		t.Fatal(err, parseErr)
	}
	for n := range len(encoded) {
		if _, err := chain.DecodeRecord(encoded[:n]); err == nil && n != len(encoded)-chain.CertificateBytes {
			t.Errorf("the first %d bytes were taken for a record", n)
		}
	}
}
