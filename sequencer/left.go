package sequencer

import "github.com/tessel-network/tessel/chain"

// Left shows the confirmed blocks that the chain has left, as journal.Journal.Left does, until finality passes them. An engine that
// was behind when they were removed is never rewound from them, and can get their transactions only here. It is valid when Head is.
func (s *Sequencer) Left(visit func(*chain.Block) (isAncestor bool, _ error)) (unread int, _ error) {
	return s.journal.Left(s.head.Ref(), visit)
}
