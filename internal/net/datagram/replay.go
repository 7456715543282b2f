package datagram

// ReplayFilter knows which datagrams of one direction have come, as in RFC 6479. Anyone who
// overhears one can send it again, and it must then not count against its first sender.
// The zero value is ready. It is not safe for concurrent use.
type ReplayFilter struct {
	largest uint64
	// seen is a ring of bits. It has a word more than the window, since words are cleared whole.
	seen [replayWindow/64 + 1]uint64
}

// Admit reports whether a datagram that has been opened is new, and not too old to tell.
func (f *ReplayFilter) Admit(seq uint64) bool {
	if seq+replayWindow <= f.largest {
		return false
	}
	const words = uint64(len(f.seen))
	for word := seq / 64; word > f.largest/64 && seq/64-word < words; word-- {
		f.seen[word%words] = 0
	}
	f.largest = max(f.largest, seq)
	word, bit := &f.seen[seq/64%words], uint64(1)<<(seq%64)
	fresh := *word&bit == 0
	*word |= bit
	return fresh
}
