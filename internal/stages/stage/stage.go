// Package stage says what a stage is, and what all stages share.
package stage

import (
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A Stage owns one part of a node's state. Events change its facts, through methods of its own.
// After every event, package stages calls Step on each stage in turn, starts a commit if one
// is due, and publishes what they Report. So no stage tells another that there is work.
type Stage interface {
	// Step starts whatever the facts now allow. It never blocks.
	Step()
	// Record adds the stage's part of the progress, which a commit saves together with the blocks.
	Record(*blockstore.Progress)
	// Report adds its part of what readers see next. The parts of the stages before it are there.
	Report(*view.Picture)
	// Resuming reports that it is still reading from disk what the head may depend on.
	// A start is over once no stage is, and the state and the saver are idle.
	Resuming() bool
}

// Defaults is for a Stage to embed, if it saves nothing, or reads nothing at a start.
type Defaults struct{}

// Record adds nothing.
func (Defaults) Record(*blockstore.Progress) {}

// Resuming is false.
func (Defaults) Resuming() bool { return false }

// Shared is what the stages work on. None of it starts work by itself.
type Shared struct {
	Genesis *chain.Genesis
	Rule    chain.Rule // the embedder's; may be nil
	Store   storage.Store
	State   storage.State
	Loop    *Loop
	Tree    *Tree
	Head    *Head
	Saver   *Saver
	Window  *Window
	View    *view.Writer
}

// Open makes the parts below Loop, at block 0 and from a saved progress. Payloads of so many bytes may wait to be saved.
// Of the View's configuration, it fills in what it has. A View that is set already stays.
func (s *Shared) Open(saved blockstore.Progress, memoryBytes int, w WindowConfig, v view.Config) {
	s.Tree = NewTree(s.Genesis.Origin().Header, w.PageHeights())
	s.Head = NewHead(s.Loop, s.Tree)
	s.Saver = NewSaver(s.Loop, s.Store, s.Tree, saved, memoryBytes)
	s.Window = NewWindow(s.Loop, s.State, s.Tree, s.Head, s.Saver, w)
	v.Store, v.State, v.Genesis, v.First = s.Store, s.State, s.Genesis.Origin(), s.First()
	v.Start, v.Now, v.Check = s.Loop.Start, s.Loop.Now, s.Check
	if s.View == nil {
		s.View = view.NewWriter(v)
	}
}

// First is the first block of a chain that has moved here, or nil. To the stages, that is an ordinary chain
// of which nobody has the blocks below a checkpoint. Height 0 is chain.Genesis.Origin.
func (s *Shared) First() *chain.Block {
	if !s.Genesis.Moved() {
		return nil
	}
	return s.Genesis.Block()
}

// Check applies every rule that needs no state to a block whose bytes are the
// signed ones. Any goroutine may call it.
func (s *Shared) Check(b *chain.Block) error { return Check(b, s.Rule) }

// Check is Shared.Check with an embedder's rule, which may be nil. That is not given the first block, which nobody has signed.
func Check(b *chain.Block, rule chain.Rule) error {
	if err := b.Check(); err != nil || rule == nil || b.Header.IsFirst() {
		return err
	}
	if err := rule.Check(b); err != nil {
		return fmt.Errorf("%w: %v", chain.ErrInvalid, err)
	}
	return nil
}
