package stages

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// HasCertificate reports whether a certificate that the node holds is known, without the disk, to make a block final.
func (s *Stages) HasCertificate(block chain.Ref) bool { return s.finality.HasCertificate(block) }

// Conflict is the certificate that has halted the node by contradicting another, or nil.
func (s *Stages) Conflict() *chain.Certificate { return s.finality.Conflict() }

// EndsRun reports whether a final block has no final child yet.
func (s *Stages) EndsRun(block chain.Ref) bool { return s.finality.EndsRun(block) }

// PassedBy reports whether the node has halted for good because a higher final chain does not have a final block.
func (s *Stages) PassedBy(block chain.Ref) bool { return s.finality.PassedBy(block) }

// CanJudgeCertificate fails unless the head's chain has a block at a height, which is known to
// agree with finality, and has not been replaced since an earlier status.
func (s *Stages) CanJudgeCertificate(height uint64, since Status) error {
	p := s.view.Latest()
	switch {
	case s.finality.Halted():
		return fmt.Errorf("the node has halted: %s", s.finality.HaltReason())
	case s.finality.Unchecked() != "":
		return fmt.Errorf("the node is still %s", s.finality.Unchecked())
	case height > p.Head.Height:
		return fmt.Errorf("the node's chain ends at block %s", p.Head.Ref())
	case height > p.Finalized.Height && s.finality.Top().Height > p.Finalized.Height:
		return fmt.Errorf("block %s is final, and the node has yet to find that on its chain", s.finality.Top())
	case p.Counters.Reorgs != since.Counters.Reorgs || !slices.Contains(p.Recent, since.Head):
		return errors.New("the node's chain keeps changing")
	}
	return nil
}
