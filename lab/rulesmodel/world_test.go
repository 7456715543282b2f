// Package rulesmodel_test is a model of the rules record, small enough to search in full.
// It shares no code with the node. journal/rules-record.md says what it shows, and what it leaves out.
//
//	world_test.go   the blocks, keys, records and files
//	node_test.go    what one node does with each message, and at a start
//	search_test.go  two nodes and their connection, every order of events, and what must hold
//	cases_test.go   the histories that are searched
package rulesmodel_test

import "fmt"

// block is an index into blocks. The digit in its name is its height.
type block uint8

const (
	g0      block = iota
	a1            // the true chain
	a2            //
	a3            //
	u1            // confirmed, and then unwound
	t1            // a thief's, and the heaviest
	nowhere       // a hash that is no block
	blockCount
)

var blocks = [blockCount]struct {
	name           string
	parent         block
	height, weight int
}{{"g0", g0, 0, 0}, {"a1", g0, 1, 2}, {"a2", a1, 2, 3}, {"a3", a2, 3, 4}, {"u1", g0, 1, 1}, {"t1", g0, 1, 99}, {"nowhere", nowhere, 3, 0}}

func (b block) String() string     { return blocks[b].name }
func (b block) height() int        { return blocks[b].height }
func (b block) beats(o block) bool { return blocks[b].weight > blocks[o].weight }

func (b block) descends(from block) bool {
	for b != from && blocks[b].parent != b {
		b = blocks[b].parent
	}
	return b == from
}

// conflicts is what a node can tell from the two blocks' headers. Of nowhere it knows only the height.
func (b block) conflicts(o block) bool {
	if b == nowhere || o == nowhere {
		return b != o && b.height() == o.height()
	}
	return !b.descends(o) && !o.descends(b)
}

// key is a letter: A to C sign blocks, F and G finality, and K and L records. Zero is none.
type key byte

// record is a rules record. With the number 0 it is a genesis file's own list, which nobody has signed.
type record struct {
	number, hash int
	sequencers   string // the key of each height from 1
	finalHeight  int
	finality     key
	signer       key
}

func (r *record) String() string {
	return fmt.Sprintf("record %d (%s, %c)", r.number, r.sequencers, r.finality)
}

func (r *record) keyAt(height int) key { return key(r.sequencers[min(height, len(r.sequencers))-1]) }

func (r *record) beats(o *record) bool {
	return r.number > o.number || r.number == o.number && r.hash < o.hash
}

// retired is chain.Genesis.KeyRetired.
func (r *record) retired(height, final int) bool {
	final = max(final, r.finalHeight)
	return height <= final && r.keyAt(height) != r.keyAt(final+1)
}

var founding = &record{sequencers: "AAA", finality: 'F'}

// file is a genesis file.
type file struct {
	rulesKey key
	holds    *record
}

// message is a header, a proof of freshness by a header, a certificate, or a record with or without a certificate.
type message struct {
	kind   string
	block  block
	signer key
	record *record
}

func header(b block, k key) message      { return message{"header", b, k, nil} }
func proof(b block, k key) message       { return message{"proof", b, k, nil} }
func certificate(b block, k key) message { return message{"certificate", b, k, nil} }
func bare(r *record) message             { return message{"record", g0, 0, r} }
func certified(r *record, b block) message {
	return message{"record", b, r.finality, r}
}

func (m message) String() string {
	switch {
	case m.record == nil:
		return fmt.Sprintf("%s %s by %c", m.kind, m.block, m.signer)
	case m.signer == 0:
		return m.record.String()
	}
	return fmt.Sprintf("%s with a certificate for %s", m.record, m.block)
}

// amendments are the changes to the first wording of the rules. Each closes a hole that a case shows.
type amendments struct {
	// A record that the node cannot verify bans nobody, since a hello does not name the rules keys.
	recordsNeverBan bool
	// Hello.keys covers a finality key that is not the founding one, which a node of 28fb20fa takes for other keys.
	helloNamesFinalityKey bool
	// A record that changes a node's finality key counts only together with a certificate of the new key.
	certificateTravelsWithRecord bool
	// The head record names the record's number. A node that has lost that record, or whose file cannot verify it, changes and
	// answers nothing until it has one as high. Only a file with other rules keys, and a record of theirs, begins the count again.
	numberNeverFalls bool
	// A record that was signed is given up only by signing a higher number. This one binds the keyholders' tools, and no node.
	numbersAreNeverReused bool
}
