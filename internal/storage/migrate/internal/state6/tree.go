package state6

import (
	"context"
	"errors"
	"iter"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

const (
	pageBits     = 4
	pageSlots    = 1 << pageBits
	refBytes     = 3 + 32 + 8 + 8 + 4
	maxPageBytes = frameBytes + pageSlots*refBytes
	sectorBytes  = 4 << 10

	// Buckets are scattered over the log, so a disk needs many requests at once. A batch holds
	// about 2 MB, and with the largest values 32.
	readers, batchBuckets = 16, 512
)

// ref stands for a subtree: a bucket, or a page of the refs that cover it from left to right.
type ref struct {
	depth  int
	keys   byte // 0, 1, or 2 for more
	isPage bool
	hash   chain.Hash
	at     address // of the page, or of the bucket's newest record; zero if that is in the checkpoint, or empty
	undo   link    // the newest undo record of the subtree
}

func decodeRef(b []byte) ref {
	return ref{int(b[0]), b[1], b[2] == 1, chain.Hash(b[3:]), address(le.Uint64(b[35:])), link(le.Uint64(b[43:]))}
}

func (r *ref) slots() int { return 1 << (-r.depth & (pageBits - 1)) }

type page []ref

func decodePage(b []byte) (p page) {
	for ; len(b) >= refBytes; b = b[refBytes:] {
		p = append(p, decodeRef(b))
	}
	return p
}

func (p page) depth() int { return (p[0].depth - 1) / pageBits * pageBits }

// hash takes the number of slots that the refs cover. A lone leaf stands for its parent.
func (p page) hash(slots int) (_ chain.Hash, keys byte) {
	if len(p) == 1 {
		return p[0].hash, p[0].keys
	}
	n := 0
	for rest := slots / 2; rest > 0; n++ {
		rest -= p[n].slots()
	}
	left, leftKeys := p[:n].hash(slots / 2)
	right, rightKeys := p[n:].hash(slots / 2)
	switch {
	case leftKeys+rightKeys > 1:
		return proof.InnerHash(left, right), 2
	case leftKeys == 1:
		return left, 1
	}
	return right, rightKeys
}

// position names a subtree, which may lie deeper than a proof.Prefix can.
type position struct {
	path  chain.Hash
	depth int
}

func (p position) prefix() proof.Prefix {
	bits := uint64(0)
	for _, b := range p.path[:8] {
		bits = bits<<8 | uint64(b)
	}
	return proof.Prefix{Bits: bits, Len: uint8(min(p.depth, proof.MaxPrefixBits))}
}

func (p position) holds(path *chain.Hash) bool {
	whole := p.depth / 8
	return slices.Equal(p.path[:whole], path[:whole]) && (p.path[whole]^path[whole])>>(8-p.depth%8) == 0
}

// savedPages reads the pages of a checkpoint in order, each from whichever copy has it.
type savedPages struct {
	files  []segment
	offset uint64 // after next
	next   page   // nil unless it has been read
	damage error  // the latest
}

// take returns the page of the next ref that has one here. After damage the order of the
// records does not say where each belongs, so it goes by depth and hash.
func (s *savedPages) take(r *ref) (page, error) {
	for s.next == nil || s.next.depth() > r.depth {
		if s.next = nil; !slices.ContainsFunc(s.files, func(f segment) bool { return s.offset < f.size }) {
			break
		}
		if err := s.advance(); err != nil {
			return nil, err
		}
	}
	if p := s.next; p != nil && p.depth() == r.depth {
		if hash, _ := p.hash(pageSlots); hash == r.hash {
			s.next = nil
			return p, nil
		}
	}
	return nil, errors.Join(corrupt("%s has lost a page", s.files[0].path), s.damage)
}

// advance reads a page, or else moves on to where one may begin.
func (s *savedPages) advance() error {
	for _, file := range s.files {
		body, err := file.read(s.offset, maxPageBytes)
		if err == nil {
			s.next, s.offset = decodePage(body), s.offset+uint64(frameBytes+len(body))
			return nil
		} else if s.damage = err; !isDamage(err) {
			return err
		}
	}
	if errors.Is(s.damage, syscall.EIO) { // each try may take seconds
		s.offset |= sectorBytes - 1
	}
	s.offset++
	return nil
}

// leaf is a bucket, or a page that is lost.
type leaf struct {
	ref
	position position
	err      error
}

// leaves yields, in path order, those of the subtrees that are wanted.
func (s *State) leaves(wanted func(*ref, position) bool) iter.Seq[leaf] {
	return func(yield func(leaf) bool) {
		saved := savedPages{files: s.checkpoints, offset: s.firstPage}
		var walk func(r ref, at position) bool
		walk = func(r ref, at position) bool {
			var p page
			var err error
			isWanted := wanted(&r, at)
			if r.isPage && r.at == 0 { // even if it is not wanted, as the next one follows it
				p, err = saved.take(&r)
			} else if r.isPage && isWanted {
				var body []byte
				body, err = s.tree.read(r.at.offset(), r.at.sizeHint())
				p = decodePage(body)
			}
			if p == nil {
				return !isWanted && (err == nil || isDamage(err)) || yield(leaf{r, at, err})
			}
			for i, slot := 0, 0; i < len(p); i, slot = i+1, slot+p[i].slots() {
				child := position{at.path, p[i].depth}
				child.path[at.depth/8] |= byte(slot) << (pageBits - at.depth%8)
				if !walk(p[i], child) {
					return false
				}
			}
			return true
		}
		walk(s.index.root, position{})
	}
}

func (s *State) savedPagesAreSound() bool {
	for range s.leaves(func(r *ref, _ position) bool { return r.isPage && r.at == 0 }) {
		return false
	}
	return true
}

// inBatches has read take many leaves at once, and then gives its results to use in order.
func inBatches[T any](ctx context.Context, leaves iter.Seq[leaf], read func(leaf) T, use func(leaf, T) error) error {
	var batch []leaf
	end := func() error {
		results := make([]T, len(batch))
		var group errgroup.Group
		for reader := range readers {
			group.Go(func() error {
				for i := reader; i < len(batch) && ctx.Err() == nil; i += readers {
					results[i] = read(batch[i])
				}
				return ctx.Err()
			})
		}
		err := group.Wait()
		for i := 0; err == nil && i < len(batch); i++ {
			err = use(batch[i], results[i])
		}
		batch = batch[:0]
		return err
	}
	for l := range leaves {
		if batch = append(batch, l); len(batch) == batchBuckets {
			if err := end(); err != nil {
				return err
			}
		}
	}
	return end()
}
