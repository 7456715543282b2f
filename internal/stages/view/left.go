package view

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
)

const (
	// maxLeft bounds the removed blocks whose headers stay in memory. It is
	// several reorgs as deep as the usual finality lag, in about 2 MB.
	maxLeft = 4096
	// maxLine bounds the heights that are read to find one header in a Line.
	maxLine = 512
)

// Line names a block that was applied, and its ancestors from a height up.
type Line struct {
	top   chain.Ref
	first uint64
}

// NoteLeft tells of blocks that a reorg has removed, and that pictures may not show: those from top down to just above an ancestor.
func (w *Writer) NoteLeft(top, ancestor chain.Ref) {
	if last := len(w.noted) - 1; last >= 0 && w.notedAbove == top && w.noted[last].top.Height-ancestor.Height <= maxLine {
		w.noted[last].first = ancestor.Height + 1
	} else {
		w.noted = append(w.noted, Line{top, ancestor.Height + 1})
	}
	w.notedAbove = ancestor
}

// leftSince returns the blocks that reorgs had removed by an earlier picture, and those removed since.
func (p *Picture) leftSince(before *Picture, noted []Line) (left []*chain.Header, onDisk []Line) {
	left = slices.Clip(before.left) // readers share it
	for _, h := range slices.Backward(before.Recent) {
		now := p.recentAt(Selector{Height: &h.Height})
		if h.Height <= p.Finalized.Height || p.belowRecent(h.Height) || (now != nil && now.Hash() == h.Hash()) {
			break
		}
		left = append(left, h)
	}
	surplus := max(0, len(left)-maxLeft)
	noted = append(noted, linesThrough(left[:surplus])...)
	if len(noted) == 0 && p.Finalized.Height == before.Finalized.Height {
		return left, before.leftOnDisk
	}
	seen := map[Line]bool{} // the head may go back and forth
	onDisk = slices.DeleteFunc(slices.Concat(before.leftOnDisk, noted), func(l Line) bool {
		drop := seen[l] || l.top.Height <= p.Finalized.Height
		seen[l] = true
		return drop
	})
	if surplus > 0 {
		left = slices.Clone(left[surplus:])
	}
	return left, onDisk
}

// linesThrough joins each header to the one before it, if that is its child.
func linesThrough(headers []*chain.Header) (lines []Line) {
	for i, h := range headers {
		if last := len(lines) - 1; i > 0 && headers[i-1].ParentRef() == h.Ref() && lines[last].top.Height-h.Height < maxLine {
			lines[last].first = h.Height
		} else {
			lines = append(lines, Line{h.Ref(), h.Height})
		}
	}
	return lines
}

// readLeft finds a removed block's header on disk, or returns nil.
func (v *View) readLeft(p *Picture, block chain.Ref) *chain.Header {
	for _, l := range p.leftOnDisk {
		if block.Height < l.first || block.Height > l.top.Height {
			continue
		}
		if line, err := storage.ReadLine(v.store, l.top, block.Height); err == nil && line[0].Header.Ref() == block {
			return line[0].Header
		}
	}
	return nil
}
