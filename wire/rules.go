package wire

import "github.com/tessel-network/tessel/chain"

// Kinds of the messages that spread a rules record.
const (
	KindRules Kind = 12 + iota
	KindRulesSeen
)

func init() {
	Register(Spec{"rules", Control, chain.MaxRecordBytes + 64, func() Message { return new(Rules) }})
	Register(Spec{"rules-seen", Control, 64, func() Message { return new(RulesSeen) }})
}

// Rules carries the sender's rules record, and replaces the keys that its Hello named.
// The receiver answers with RulesSeen, whether or not the record is sound.
type Rules struct {
	// Record is encoded. It is decoded apart from the message, since a record never bans its sender.
	Record []byte
	Keys   chain.Hash // as in Hello, under that record
}

func (*Rules) Kind() Kind { return KindRules }

func (m *Rules) Fields(c *Codec) {
	c.Bytes(1, &m.Record, chain.MaxRecordBytes)
	c.Fixed(2, m.Keys[:])
}

// RulesSeen says that the sender will not ban its peer for a signature by these keys.
type RulesSeen struct{ Keys chain.Hash }

func (*RulesSeen) Kind() Kind        { return KindRulesSeen }
func (m *RulesSeen) Fields(c *Codec) { c.Fixed(1, m.Keys[:]) }
