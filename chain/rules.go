package chain

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
)

// Rules are the cold keys that may change a chain's other keys, by signing a Record.
// They are no part of the network's identity, and only a new genesis file changes them.
type Rules struct {
	Keys      []Bytes `json:"keys"`
	Threshold uint64  `json:"threshold"` // how many of them must sign
	// Record, unless nil, is the one in force. The genesis then has its Sequencers and FinalHeight.
	Record *Record `json:"record,omitzero"`
}

var (
	// ErrBadRecord marks a record that the rules keys of this chain have not made, or that lacks its certificate.
	ErrBadRecord = errors.New("the rules record is refused")
	// ErrOldRecord marks a record that does not beat the one in force. Nothing else about it has been checked.
	ErrOldRecord = errors.New("the rules record is not newer than the one in force")
)

// Record is the rules record in force, or nil.
func (g *Genesis) Record() *Record {
	if g.Rules == nil {
		return nil
	}
	return g.Rules.Record
}

// CurrentFinalityKey is the one key whose certificates count: the record's, or else the founding one.
func (g *Genesis) CurrentFinalityKey() ed25519.PublicKey { return ed25519.PublicKey(*g.finalityKey()) }

func (g *Genesis) finalityKey() *Bytes {
	if r := g.Record(); r != nil {
		return &r.FinalityKey
	}
	return &g.FinalityKey
}

// NextRecord is an unsigned record that would change nothing but the number, for the caller to edit.
func (g *Genesis) NextRecord() *Record {
	r := &Record{
		ChainID: g.ChainID, GenesisHash: g.Network().GenesisHash, Number: g.Record().ID().Number + 1,
		Sequencers: slices.Clone(g.Sequencers), FinalHeight: g.FinalHeight, FinalityKey: *g.finalityKey(), Signatures: []Signature{},
	}
	if last := g.Record(); last != nil {
		r.Certificate = last.Certificate
	}
	return r
}

// With is the genesis under a record that beats the one in force. It leaves g as it is.
// It fails with ErrOldRecord, which costs no check of a signature, or with ErrBadRecord.
func (g *Genesis) With(r *Record) (*Genesis, error) {
	if err := g.checkForm(r); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadRecord, err)
	}
	if held := g.Record().ID(); !r.ID().Beats(held) {
		return nil, fmt.Errorf("%w: it is %s, and that is %s", ErrOldRecord, r.ID(), held)
	}
	if err := g.checkSignatures(r); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadRecord, err)
	}
	return g.under(r), nil
}

func (g *Genesis) under(r *Record) *Genesis {
	return &Genesis{
		ChainID: g.ChainID, Block0: g.Block0, Sequencers: r.Sequencers, FinalityKey: g.FinalityKey, FinalHeight: r.FinalHeight,
		MaxFinalAge: g.MaxFinalAge, Rules: &Rules{Keys: g.Rules.Keys, Threshold: g.Rules.Threshold, Record: r},
	}
}

// FirstChange is the lowest height that has another sequencer key under next. A block from there up may be void.
func (g *Genesis) FirstChange(next *Genesis) (height uint64, changed bool) {
	for _, s := range slices.Concat(g.Sequencers, next.Sequencers) {
		if at := max(s.FromHeight, g.Block0.Height+1); (!changed || at < height) && !g.SequencerKey(at).Equal(next.SequencerKey(at)) {
			height, changed = at, true
		}
	}
	return height, changed
}

// checkForm checks all of a record but its signatures and its certificate.
func (g *Genesis) checkForm(r *Record) error {
	if r == nil {
		return errors.New("it is missing")
	} else if err := r.Validate(); err != nil {
		return err
	}
	switch first := r.Sequencers[0]; {
	case r.Network() != g.Network():
		return fmt.Errorf("it is for another network: chain %d with first block %s, and this is chain %d with %s",
			r.ChainID, r.GenesisHash.Short(), g.ChainID, g.Network().GenesisHash.Short())
	case g.Rules == nil:
		return errors.New("the genesis file lists no rules keys")
	case !bytes.Equal(first.PublicKey, g.Sequencers[0].PublicKey) || first.FromHeight > g.Block0.Height+1:
		return fmt.Errorf("sequencers must start with the founding key, from height %d or below", g.Block0.Height+1)
	}
	return nil
}

// checkSignatures verifies at most one signature for each rules key, and the certificate.
func (g *Genesis) checkSignatures(r *Record) error {
	if signed := uint64(g.Rules.SignedBy(r)); signed < g.Rules.Threshold {
		return fmt.Errorf("it is signed by %d of the genesis file's rules keys, and needs %d", signed, g.Rules.Threshold)
	}
	if c := r.FinalityCertificate(); c != nil {
		if g.under(r).VerifyCertificate(c) != nil {
			return errors.New("its certificate is not one of its finality key, for a block of this network")
		}
	} else if !bytes.Equal(r.FinalityKey, g.FinalityKey) { // whatever is in force, or the order of records would split nodes
		return errors.New("it has a new finality key, and no certificate of that key")
	}
	return nil
}

// SignedBy counts the keys that have signed a valid record.
func (rules *Rules) SignedBy(r *Record) (count int) {
	id := r.ID()
	for _, key := range rules.Keys {
		i := slices.IndexFunc(r.Signatures, func(s Signature) bool { return bytes.Equal(s.PublicKey, key) })
		if i >= 0 && verify(key, id.Hash, r.Signatures[i].Signature) {
			count++
		}
	}
	return count
}

// ID tells one set of keys and its threshold from another, in any order. It is zero for nil.
func (rules *Rules) ID() Hash {
	if rules == nil {
		return Hash{}
	}
	b := []byte{byte(rules.Threshold)}
	for _, key := range slices.SortedFunc(slices.Values(rules.Keys), func(a, b Bytes) int { return bytes.Compare(a, b) }) {
		b = append(b, key...)
	}
	return sha256.Sum256(b)
}

func (g *Genesis) validateRules() error {
	rules := g.Rules
	switch {
	case rules == nil:
		return nil
	case len(rules.Keys) == 0 || len(rules.Keys) > MaxRulesKeys:
		return fmt.Errorf("rules.keys must have 1 to %d entries", MaxRulesKeys)
	case rules.Threshold == 0 || rules.Threshold > uint64(len(rules.Keys)):
		return fmt.Errorf("rules.threshold must be from 1 to %d, the number of keys", len(rules.Keys))
	}
	for i, key := range rules.Keys {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("rules.keys[%d] must be a 32-byte Ed25519 public key", i)
		} else if slices.ContainsFunc(rules.Keys[:i], func(earlier Bytes) bool { return bytes.Equal(earlier, key) }) {
			return fmt.Errorf("rules.keys[%d] is listed twice", i)
		}
	}
	r := rules.Record
	if r == nil {
		return nil
	}
	err := g.checkForm(r)
	if err == nil {
		err = g.checkSignatures(r)
	}
	if err != nil {
		return fmt.Errorf("rules.record: %w", err)
	}
	if g.FinalHeight != r.FinalHeight || !bytes.Equal(appendSequencers(nil, g.Sequencers), appendSequencers(nil, r.Sequencers)) {
		return errors.New("sequencers and finalHeight must be those of rules.record; to change them, sign a new record")
	}
	return nil
}
