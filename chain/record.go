package chain

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// recordDomain opens every raw record. Its last byte is the format's version.
const recordDomain = "tessel/rules\x01"

const (
	// MaxRecordSequencers bounds a record's list of keys. It lasts for twenty years of monthly rotations.
	MaxRecordSequencers = 255
	// MaxRulesKeys bounds the rules keys, and a record's signatures.
	MaxRulesKeys = 16
	// MaxRecordNumber is the highest that a JSON number holds exactly.
	MaxRecordNumber = 1<<53 - 1
	// MaxRecordBytes is the length of the longest encoded record.
	MaxRecordBytes = fixedRecordBytes + MaxRecordSequencers*sequencerBytes + 1 + MaxRulesKeys*signatureBytes + CertificateBytes

	fixedRecordBytes = len(recordDomain) + 8 + 32 + 8 + 8 + ed25519.PublicKeySize + 1
	sequencerBytes   = 8 + ed25519.PublicKeySize
	signatureBytes   = ed25519.PublicKeySize + ed25519.SignatureSize
)

// Record is a rules record: a chain's keys, as its rules keys have signed them. It replaces those of the genesis
// and of every record that it beats; see Genesis.With. It must not be changed once in use.
type Record struct {
	ChainID     uint64      `json:"chainId"`
	GenesisHash Hash        `json:"genesisHash"`
	Number      uint64      `json:"number"`
	Sequencers  []Sequencer `json:"sequencers"`
	FinalHeight uint64      `json:"finalHeight"` // as in Genesis
	FinalityKey Bytes       `json:"finalityKey"`

	// The hash leaves out the rest. Otherwise anybody could make a record that beats this one.

	Signatures []Signature `json:"signatures"`
	// Certificate is an encoded one of FinalityKey, which is needed unless that is the founding key.
	// A node that forgets an earlier key's certificates is thus never left with none.
	Certificate Bytes `json:"certificate,omitzero"`
}

// Signature is that of one rules key, over a record's hash.
type Signature struct {
	PublicKey Bytes `json:"publicKey"`
	Signature Bytes `json:"signature"`
}

// RecordID names a record. The zero value stands for none, and every record beats it.
type RecordID struct {
	Number uint64 `json:"number"`
	Hash   Hash   `json:"hash"`
}

// Beats reports whether a node prefers this record to another: the higher number wins, then the lower hash.
func (id RecordID) Beats(other RecordID) bool {
	if id.Number != other.Number {
		return id.Number > other.Number
	}
	return bytes.Compare(id.Hash[:], other.Hash[:]) < 0
}

// Outlasts is Beats for a record of other rules keys. The numbers go on across a change of those keys, so that no older genesis file
// undoes a record. They may begin again only once half are gone, since a thief of the rules keys could use them all up.
func (id RecordID) Outlasts(other RecordID) bool {
	return id.Beats(other) && id.Number <= MaxRecordNumber/2
}

func (id RecordID) String() string { return Ref{id.Number, id.Hash}.String() }

// ID names the record, which may be nil.
func (r *Record) ID() RecordID {
	if r == nil {
		return RecordID{}
	}
	return RecordID{r.Number, sha256.Sum256(r.raw())}
}

// Network is the launch that the record is for.
func (r *Record) Network() Network { return Network{r.ChainID, r.GenesisHash} }

// Signed is the record with the signature of one more Ed25519 key, which may be held elsewhere, as in an HSM.
func (r *Record) Signed(key crypto.Signer) (*Record, error) {
	public, ok := key.Public().(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("a rules key must be an Ed25519 key")
	}
	id := r.ID()
	signature, err := key.Sign(nil, id.Hash[:], crypto.Hash(0))
	if err != nil {
		return nil, fmt.Errorf("signing rules record %s: %w", id, err)
	}
	signed := *r
	others := slices.DeleteFunc(slices.Clone(r.Signatures), func(s Signature) bool { return bytes.Equal(s.PublicKey, public) })
	signed.Signatures = append(others, Signature{Bytes(public), signature})
	return &signed, signed.Validate()
}

// Certified is the record with a certificate of its finality key. Its ID and signatures stay.
func (r *Record) Certified(c *Certificate) *Record {
	certified := *r
	certified.Certificate = c.Encode()
	return &certified
}

// FinalityCertificate decodes Certificate. It is nil if the record has none, or is nil itself.
func (r *Record) FinalityCertificate() *Certificate {
	if r == nil {
		return nil
	}
	c, _ := DecodeCertificate(r.Certificate) // Validate reports the error
	return c
}

// Validate checks all that needs no genesis and no signature.
func (r *Record) Validate() error {
	switch {
	case r.Number == 0 || r.Number > MaxRecordNumber:
		return fmt.Errorf("number must be from 1 to %d", uint64(MaxRecordNumber))
	case len(r.Sequencers) == 0 || len(r.Sequencers) > MaxRecordSequencers:
		return fmt.Errorf("sequencers must have 1 to %d entries, not %d", MaxRecordSequencers, len(r.Sequencers))
	case len(r.Signatures) > MaxRulesKeys:
		return fmt.Errorf("signatures must have at most %d entries, not %d", MaxRulesKeys, len(r.Signatures))
	}
	for i, s := range r.Signatures {
		if len(s.PublicKey) != ed25519.PublicKeySize || len(s.Signature) != ed25519.SignatureSize {
			return fmt.Errorf("signatures[%d] must have a 32-byte publicKey and a 64-byte signature", i)
		}
	}
	if len(r.Certificate) > 0 {
		if _, err := DecodeCertificate(r.Certificate); err != nil {
			return fmt.Errorf("certificate: %w", err)
		}
	}
	return validateKeys(r.Sequencers, r.FinalHeight, r.FinalityKey)
}

func (r *Record) raw() []byte {
	be := binary.BigEndian
	b := r.Network().append([]byte(recordDomain))
	b = be.AppendUint64(b, r.Number)
	b = be.AppendUint64(b, r.FinalHeight)
	b = append(b, r.FinalityKey...)
	return appendSequencers(append(b, byte(len(r.Sequencers))), r.Sequencers)
}

// Encode returns the signed bytes, the signatures and the certificate of a record that is valid.
func (r *Record) Encode() []byte {
	b := append(r.raw(), byte(len(r.Signatures)))
	for _, s := range r.Signatures {
		b = append(append(b, s.PublicKey...), s.Signature...)
	}
	return append(b, r.Certificate...)
}

// DecodeRecord reads and validates what Encode wrote. It checks no signature.
func DecodeRecord(b []byte) (*Record, error) {
	if len(b) < fixedRecordBytes || len(b) > MaxRecordBytes || !bytes.HasPrefix(b, []byte(recordDomain)) {
		return nil, errors.New("not a version 1 rules record")
	}
	rest, short := bytes.Clone(b[len(recordDomain):]), false
	next := func(n int) (field []byte) {
		if short = short || len(rest) < n; short {
			return make([]byte, n)
		}
		field, rest = rest[:n:n], rest[n:]
		return field
	}
	be, r := binary.BigEndian, new(Record)
	r.ChainID, r.GenesisHash = be.Uint64(next(8)), Hash(next(32))
	r.Number, r.FinalHeight, r.FinalityKey = be.Uint64(next(8)), be.Uint64(next(8)), next(ed25519.PublicKeySize)
	for count := next(1)[0]; count > 0 && !short; count-- {
		r.Sequencers = append(r.Sequencers, Sequencer{be.Uint64(next(8)), next(ed25519.PublicKeySize)})
	}
	for count := next(1)[0]; count > 0 && !short; count-- {
		r.Signatures = append(r.Signatures, Signature{next(ed25519.PublicKeySize), next(ed25519.SignatureSize)})
	}
	if short {
		return nil, errors.New("the rules record is cut short")
	} else if len(rest) > 0 {
		r.Certificate = rest
	}
	if err := r.Validate(); err != nil {
		return nil, fmt.Errorf("malformed rules record: %w", err)
	}
	return r, nil
}

// ParseRecord reads and validates a record's file, which is JSON. It checks no signature.
func ParseRecord(saved []byte) (*Record, error) {
	r := new(Record)
	_, err := parseFile(saved, r)
	if err == nil {
		err = r.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("malformed rules record: %w", err)
	}
	return r, nil
}
