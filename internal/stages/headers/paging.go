package headers

import (
	"fmt"
	"maps"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// After a long stall of finality the disk has more headers that are not final than memory
// has room for. The heights at which the tree may lack some of them are unread. They are
// read as the head or a run of final headers nears them, and before any peer is asked.

// page is what is saved at some heights.
type page struct {
	entries  []blockstore.Entry
	headless blockstore.Headless
}

func readPage(store storage.Store, span blockstore.Span) (p page, err error) {
	if p.entries, err = store.Entries(span.First, span.Last); err == nil {
		p.headless, err = store.Headless(span.First, span.Last)
	}
	if err != nil {
		return p, fmt.Errorf("reading saved headers: %w", err)
	}
	return p, nil
}

// Resume reads the saved headers that are not in a final run, lowest first, while there is room. Each
// comes with the parts of its block that are saved, so this resumes the bodies and diffs too.
func (s *Stage) Resume() error {
	room := int(s.window.Unfinal()) + crowdFactor*s.window.Headers()
	for _, span := range storage.Unsettled(s.store, s.finality.Runs()) {
		if len(s.unread) > 0 {
			s.NoteUnread(span.First, span.Last)
			continue
		}
		p, err := readPage(s.store, span)
		if err != nil {
			return err
		}
		maps.Copy(s.headless, p.headless)
		for _, e := range p.entries {
			if s.tree.Len() > room {
				s.NoteUnread(e.Header.Height, span.Last)
				break
			}
			s.finality.Add(e)
			if e.Parts.Has(blockstore.Invalid) {
				s.invalidAtStart++
			}
		}
	}
	return nil
}

// InvalidAtStart counts the headers that Resume found marked as invalid.
func (s *Stage) InvalidAtStart() uint64 { return s.invalidAtStart }

// NoteUnread notes heights at which headers have been saved without the tree.
func (s *Stage) NoteUnread(first, last uint64) { s.unread = s.unread.With(first, last) }

// HasUnread reports whether the tree may lack saved headers that are not final.
func (s *Stage) HasUnread() bool { return len(s.unread) > 0 || s.head.HasTrunk() }

// Loading reports whether a job is reading such headers.
func (s *Stage) Loading() bool { return s.loading }

// Load reads the next page of unread heights, if one is needed.
func (s *Stage) Load() {
	// Final headers that came again from peers are in the tree without their saved parts.
	s.unread = s.unread.Without(0, min(s.finality.Runs()[0].Last, s.tree.Root().Height))
	if s.head.HasTrunk() { // in case the root has to go down again
		s.NoteUnread(s.finality.Runs()[0].Last+1, s.tree.Root().Height)
	}
	span, due := s.nextPage()
	if !due || s.loading || s.saver.SavingOutsideTree() {
		return
	}
	s.loading = true
	root := s.tree.Root().Height
	var p page
	var err error
	s.loop.Do(machine.Read, machine.Cost{ReadBytes: int(span.Last-span.First+1) * chain.HeaderBytes}, func() {
		p, err = readPage(s.store, span)
	}, func() {
		s.loading = false
		if !s.loop.Succeeded(err) {
			return
		}
		s.unread = s.unread.Without(max(span.First, root+1, s.tree.Root().Height+1), span.Last)
		maps.Copy(s.headless, p.headless)
		for _, e := range p.entries {
			n := s.tree.Get(e.Header.Ref())
			if !s.finality.Settled(e.Header.Height) || (n != nil && n.Notes.Final() && n != s.tree.Root()) {
				s.TakeSaved(e)
			}
		}
		s.finality.Link()
	})
}

// MustLoad reports that unread heights are needed, so that the tree does not show what is missing.
func (s *Stage) MustLoad() bool {
	_, due := s.nextPage()
	return due
}

// withoutUnread cuts each gap short of the unread heights, unless it is a probe.
func (s *Stage) withoutUnread(gaps []Gap) (rest []Gap) {
	if len(s.unread) == 0 {
		return gaps
	}
	for _, gap := range gaps {
		for _, span := range s.unread {
			switch {
			case gap.Forked || span.Last < gap.First || span.First > gap.Last:
			case gap.Rising:
				gap.Last = span.First - 1
			default:
				gap.First = min(span.Last, gap.Last) + 1
			}
		}
		if gap.First <= gap.Last {
			rest = append(rest, gap)
		}
	}
	return rest
}

// nextPage chooses the unread heights that the head or a run needs.
func (s *Stage) nextPage() (_ blockstore.Span, due bool) {
	if len(s.unread) == 0 {
		return blockstore.Span{}, false
	}
	size := s.window.PageHeaders()
	above := s.unread.Without(0, s.tree.Root().Height)
	if len(above) > 0 && above[0].First <= s.window.Horizon() {
		return blockstore.Span{First: above[0].First, Last: min(above[0].Last, above[0].First+size-1)}, true
	}
	for _, tip := range s.tree.Tips() { // peers have sent these again, and their payloads may be saved
		if len(above) > 0 && tip.Attached() && above[0].First <= tip.Height {
			return blockstore.Span{First: above[0].First, Last: min(above[0].Last, above[0].First+size-1, tip.Height)}, true
		}
	}
	for _, run := range s.finality.Growing()[1:] {
		for _, span := range above {
			if last := run.First - 1; span.First <= last && last <= span.Last {
				return blockstore.Span{First: max(span.First, last+1-min(last, size)), Last: last}, true
			}
		}
	}
	return blockstore.Span{}, false
}

// TakeSaved has the tree know of a header above the root that has been read from disk, and of its saved parts.
func (s *Stage) TakeSaved(e blockstore.Entry) {
	n := s.tree.Get(e.Header.Ref())
	if n == nil {
		s.finality.Add(e)
		return
	}
	n.Notes.Hold(e.Parts)
	n.Notes.MarkSaved(e.Parts)
	if e.Parts.Has(blockstore.Invalid) {
		s.tree.Kill(n)
	}
	s.tree.SetWhole(n, n.Notes.Held().Has(blockstore.Payload))
}
