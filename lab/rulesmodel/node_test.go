package rulesmodel_test

// node is all that one node has. A block is applied as soon as it links.
type node struct {
	file     *file
	released bool // it runs 28fb20fa, which skips records

	saved     *record // nil if none is
	owed      int     // the number that the head record names
	signature [blockCount]key
	certifier [blockCount]key // of each certificate that it has
	final     block
	proved    bool
}

func (n *node) rules() *record {
	if n.saved != nil && n.saved.signer == n.file.rulesKey && n.saved.beats(n.file.holds) {
		return n.saved
	}
	return n.file.holds
}

func (n *node) waits(a amendments) bool { return a.numberNeverFalls && n.rules().number < n.owed }

// name is what its hello says of its record.
func (n *node) name(a amendments) string {
	if r := n.rules(); a.helloNamesFinalityKey && r.finality != founding.finality {
		return r.sequencers + string(r.finality)
	}
	return n.rules().sequencers
}

func (n *node) certificates(yield func(block) bool) {
	for b := range blockCount {
		if n.certifier[b] != 0 && !yield(b) {
			return
		}
	}
}

// top is the highest block that it knows to be final.
func (n *node) top() block {
	top := n.final
	for c := range n.certificates {
		if c.height() > top.height() {
			top = c
		}
	}
	return top
}

func (n *node) ruledOut(b block) bool {
	for c := range n.certificates {
		if c.conflicts(b) {
			return true
		}
	}
	return b.conflicts(n.final)
}

func (n *node) halted() bool {
	for c := range n.certificates {
		if n.ruledOut(c) {
			return true
		}
	}
	return false
}

func (n *node) has(b block) bool { return b == g0 || n.signature[b] != 0 && n.has(blocks[b].parent) }

func (n *node) head() block {
	head := n.final
	for b := range nowhere {
		if n.has(b) && !n.ruledOut(b) && b.beats(head) {
			head = b
		}
	}
	return head
}

func (n *node) live(a amendments) bool {
	return n.proved && !n.halted() && !n.waits(a) && n.head().descends(n.top())
}

func (n *node) serves(b block) bool {
	return b != g0 && b != nowhere && n.signature[b] == n.rules().keyAt(b.height())
}

// allows reports whether a message's signature is good under a record.
func (r *record) allows(m message) bool {
	if m.kind == "certificate" {
		return m.signer == r.finality
	}
	return m.signer == r.keyAt(m.block.height())
}

// take reports whether the message's signature was good.
func (n *node) take(m message, a amendments) bool {
	switch {
	case m.kind == "record":
		return n.released || n.takeRecord(m, a)
	case n.waits(a):
		return true // it looks at nothing
	case !n.rules().allows(m):
		return false
	case m.kind == "certificate":
		n.certifier[m.block] = m.signer
	case m.kind == "proof":
		n.proved = n.proved || !n.rules().retired(m.block.height(), n.top().height()) && !m.block.beats(n.head())
	case !n.ruledOut(m.block):
		n.signature[m.block] = m.signer
	}
	n.finalize()
	return true
}

func (n *node) takeRecord(m message, a amendments) bool {
	if m.record.signer != n.file.rulesKey {
		return a.recordsNeverBan
	}
	changesFinality := m.record.finality != n.rules().finality
	if !m.record.beats(n.rules()) || a.certificateTravelsWithRecord && changesFinality && m.signer == 0 {
		return true
	}
	n.saved = m.record
	n.fit(a)
	if m.signer != 0 {
		n.take(certificate(m.block, m.signer), a)
	}
	return true
}

// fit is what a start does with the saved blocks and certificates, and so also what taking a record does.
func (n *node) fit(a amendments) {
	if n.waits(a) {
		return
	}
	head, r := n.head(), n.rules()
	n.owed = r.number
	for b := a1; b < blockCount; b++ {
		if n.certifier[b] != r.finality {
			n.certifier[b] = 0
		}
		if !n.serves(b) && !n.final.descends(b) {
			n.signature[b] = 0
		}
	}
	n.proved = n.proved && n.has(head)
	n.finalize()
}

func (n *node) finalize() {
	for c := range n.certificates {
		for b := a1; b < nowhere && !n.halted(); b++ {
			if c.descends(b) && n.has(c) && b.height() > n.final.height() {
				n.final = b
			}
		}
	}
}

func (n *node) start(f *file, a amendments) {
	if f.rulesKey != n.file.rulesKey && f.holds.number > 0 {
		n.owed = 0
	}
	n.file, n.proved = f, false
	n.fit(a)
}

// offers lists what it would send a peer.
func (n *node) offers(a amendments) (all []message) {
	r := n.rules()
	if r.number > 0 {
		all = append(all, bare(r))
	}
	if n.waits(a) {
		return all
	}
	for c := range n.certificates {
		if all = append(all, certificate(c, n.certifier[c])); r.number > 0 {
			all = append(all, certified(r, c))
		}
	}
	for b := range blockCount {
		if n.serves(b) {
			all = append(all, header(b, n.signature[b]))
		}
	}
	return all
}
