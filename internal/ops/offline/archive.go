package offline

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// An archive file is a preamble, then every header, then each block's body and
// diff. Headers come first and have one size, so that an import can link them
// from the certificate down, as it would a peer's. If the certificate is above the
// last block, the headers go on up to it.
type preamble struct {
	Magic       [16]byte
	Genesis     chain.Hash
	First, Last uint64
	Certificate [chain.CertificateBytes]byte // zeros if there is none
}

var archiveMagic = [16]byte([]byte("tessel/archive\x00\x03"))

// oldestFormat is the lowest last byte of the magic that can be read. An archive upgrades by
// exporting with the old binary. Format 2 differs only in having no certificate above its last block.
const oldestFormat = 2

// importBytes is how much of a file is saved with one fsync.
const importBytes = 16 << 20

// markBlocks bounds the headers that are read again to find an earlier payload.
const markBlocks = 64

// aboveSkipped is the first block after all that were skipped below a height, and have yet to come.
func aboveSkipped(p blockstore.Progress, height uint64) uint64 {
	first := uint64(1)
	for _, gap := range p.Gaps {
		if gap.Last < height && isSkipped(p, gap.Last) {
			first = max(first, gap.Last+1)
		}
	}
	return first
}

// Export writes the blocks of the head's chain from first to last, and returns
// those bounds. Zero stands for the oldest that is kept, and for the head.
func (d *Data) Export(ctx context.Context, w io.Writer, first, last uint64) (uint64, uint64, error) {
	saved := d.store.Progress()
	r, err := d.run(ctx)
	if err != nil {
		return 0, 0, err
	}
	p := preamble{Magic: archiveMagic, Genesis: d.Genesis.Block().Header.Hash(), First: first, Last: last}
	if last == 0 {
		p.Last = r.Head().Height
	}
	if first == 0 {
		p.First = max(d.firstKept(), aboveSkipped(saved, p.Last))
	}
	if p.First > p.Last && !r.HasState() {
		return 0, 0, d.awaitsState(r.Status())
	}
	if p.First > p.Last || p.Last > r.Head().Height {
		return 0, 0, fmt.Errorf("there are no blocks from %d to %d: the head is block %d", p.First, p.Last, r.Head().Height)
	}
	if begins := d.Genesis.Block0.Height; p.First <= begins {
		return 0, 0, fmt.Errorf("there is no block %d to export: the genesis names block %d, and the signed blocks follow that", p.First, begins)
	}
	if err := checkUnskipped(saved, p.First, p.Last); err != nil {
		return 0, 0, err
	}
	lastHeader := p.Last
	if c := r.Certificate(); c != nil && p.First <= c.Block.Height {
		// Without a certificate every block is imported with the means to undo it, which takes time
		// and disk. So a file that goes far has one, even at the price of many more headers.
		if p.Last > d.Genesis.Block0.Height+d.unfinalBlocks && c.Block.Height <= r.Head().Height {
			lastHeader = max(p.Last, c.Block.Height)
		}
		if c.Block.Height <= lastHeader {
			copy(p.Certificate[:], c.Encode())
		}
	}
	out := bufio.NewWriterSize(w, 1<<20)
	_ = binary.Write(out, binary.BigEndian, p) // the writer remembers its error
	for height := p.First; height <= lastHeader; height++ {
		h, err := r.View().Header(stages.Selector{Height: &height})
		if err = errors.Join(err, ctx.Err()); err != nil {
			return 0, 0, fmt.Errorf("header %d: %w", height, err)
		}
		_, _ = out.Write(h.Encode())
	}
	for height := p.First; height <= p.Last; height++ {
		d.Progress("export", height-p.First, p.Last-p.First+1)
		b, err := r.View().Block(stages.Selector{Height: &height})
		if err == nil {
			_, _ = out.Write(b.Body.Bytes())
			_, err = out.Write(b.Diff.Bytes())
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return 0, 0, fmt.Errorf("block %d: %w", height, err)
		}
	}
	return p.First, p.Last, out.Flush()
}

// archive reads a file that nobody vouches for.
type archive struct {
	preamble
	file       io.ReaderAt
	genesis    *chain.Genesis
	lastHeader uint64 // Last, or the certificate's height
	leftOut    error  // see leaveOutVoid
	// The payload of block next starts at offset.
	next   uint64
	offset int64
	// marks are the offsets of every markBlocks-th payload that has been passed, from the
	// first on. Gaps are repaired from the top down, so reading must be able to go back.
	marks []int64
}

// Imported is the outcome of an import.
type Imported struct {
	chain.Ref // the new head
	// LeftOut is the file's blocks that are older than those that the node keeps.
	LeftOut blockstore.Spans
}

// Import offers the blocks in an archive file to the node's own stages, so that
// they pass every check that a peer's would. What was
// good is kept even if the rest is not.
func (d *Data) Import(ctx context.Context, file io.ReaderAt) (Imported, error) {
	a := &archive{file: file, genesis: d.Genesis}
	r, err := d.runFor(ctx, a)
	if err != nil {
		return Imported{}, err
	}
	lacked := r.Status().Gaps.Count()
	tip, err := a.open(r, d.Log)
	for fed := err == nil; fed; {
		d.Progress("import", min(r.Head().Height, a.Last), a.Last)
		fed, err = a.feed(ctx, r)
		if !fed && err == nil {
			before := r.Head()
			r.OfferHeaders(tip)
			r.RepairFrom(a.Last)
			if err = r.settle(ctx); err == nil {
				fed, err = a.feed(ctx, r)
			}
			fed = fed || r.Head() != before
		}
		fed = fed && err == nil
	}
	if err = errors.Join(err, r.settle(ctx)); err == nil {
		err = d.shortfall(r, a.First, tip)
	}
	done := Imported{r.Head().Ref(), d.unkept(a.First, a.Last)}
	if s := r.Status(); err == nil && done.LeftOut.Count() > a.Last-a.First && s.Counters.PayloadBytesSaved == 0 && s.Gaps.Count() >= lacked {
		err = fmt.Errorf("nothing was imported: the file's blocks %s are older than the blocks that this node keeps; import it into an empty --datadir", done.LeftOut[0])
	}
	if err == nil {
		err = unfilled(r.Status().Gaps, a.First, a.Last)
	}
	return done, cmp.Or(err, a.leftOut)
}

// runFor starts the stages for an import. They take no block while headers of a former finality key are in doubt, and an earlier
// export cannot settle that. So those are forgotten if the file has blocks to add, unless a download of the state may rest on them.
func (d *Data) runFor(ctx context.Context, a *archive) (*runner, error) {
	r, err := d.run(ctx)
	if err != nil || !d.store.Progress().Doubted || a.readPreamble() != nil || a.Last <= r.Head().Height {
		return r, err
	}
	_, importing := d.state.Importing()
	if _, aside := d.state.Aside(); importing || aside {
		return nil, errors.New("the finality key has changed amid a download of the state; start the node, which must first link its headers to the new key's certificate")
	}
	return d.runWith(ctx, true)
}

// unkept lists the heights from first to last whose blocks the node does not keep.
func (d *Data) unkept(first, last uint64) blockstore.Spans {
	p := d.progress()
	last = min(last, d.firstKept()-1)
	heights := blockstore.Spans{}.With(first, last)
	if slice := p.Kept.Slice; slice.Blocks > 0 {
		for at := first - first%slice.Blocks; at <= last; at += slice.Blocks {
			if end := at + slice.Blocks - 1; slice.Has(at) && end > p.Start {
				heights = heights.Without(max(at, p.Start+1), end)
			}
		}
	}
	return heights
}

// unfilled fails if the node still lacks a block at a height that the file has.
func unfilled(gaps blockstore.Spans, first, last uint64) error {
	for _, gap := range slices.Backward(gaps) {
		if gap.First <= last && gap.Last >= first {
			return fmt.Errorf("the node still counts blocks %d to %d as missing: it could not link the file's to its own chain; "+
				"import a file that covers all that is missing, or start the node", max(gap.First, first), min(gap.Last, last))
		}
	}
	return nil
}

var errAwaitsState = errors.New("this node has no state that it can use yet")

func (d *Data) awaitsState(status stages.Status) error {
	advice := "start the node, or import the whole chain into an empty --datadir"
	if d.Genesis.Moved() {
		advice = "start the node first, with --snapshot if it is to have the state from a file"
	}
	return fmt.Errorf("%w (%s); %s", errAwaitsState, status.Reason, advice)
}

// shortfall says why an import has not reached the file's last block.
func (d *Data) shortfall(r *runner, first uint64, tip *chain.Header) error {
	status := r.Status()
	switch {
	case status.Mode == stages.Halted:
		return errors.New(status.Reason)
	case !tip.Beats(status.Head):
		return nil
	case !r.HasState():
		return d.awaitsState(status)
	case first > status.Head.Height+1:
		return fmt.Errorf("the file starts at block %d, and the head is only block %d: import the blocks between first", first, status.Head.Height)
	}
	return fmt.Errorf("the head is block %s, and the file's chain does not go on from there: it is invalid, or forks from this node's", status.Head.Ref())
}

// CheckExport fails unless a file begins as an export of a chain does, in a format that this version reads.
func CheckExport(file io.ReaderAt, genesis *chain.Genesis) error {
	return (&archive{file: file, genesis: genesis}).readPreamble()
}

func (a *archive) readPreamble() error {
	size := int64(binary.Size(a.preamble))
	err := binary.Read(io.NewSectionReader(a.file, 0, size), binary.BigEndian, &a.preamble)
	const formatAt = len(archiveMagic) - 1
	switch format := a.Magic[formatAt]; {
	case err != nil || !bytes.HasPrefix(a.Magic[:], archiveMagic[:formatAt]) || a.First == 0 || a.First > a.Last:
		return errors.New("this is not a file written by `tessel db export`")
	case format < oldestFormat || format > archiveMagic[formatAt]:
		return fmt.Errorf("the file has format %d, and this version reads formats %d to %d", format, oldestFormat, archiveMagic[formatAt])
	case a.Genesis != a.genesis.Block().Header.Hash():
		return errors.New("the file is of another chain; check --genesis")
	}
	return nil
}

// open offers the last header, which it returns, and the certificate, unless a rules record may have replaced its key. Log may be nil.
func (a *archive) open(r *runner, log *slog.Logger) (*chain.Header, error) {
	if err := a.readPreamble(); err != nil {
		return nil, err
	}
	a.lastHeader = a.Last
	if a.Certificate != [chain.CertificateBytes]byte{} {
		c, err := chain.DecodeCertificate(a.Certificate[:])
		if err != nil {
			return nil, err
		}
		a.lastHeader = max(a.Last, c.Block.Height)
		if err := a.genesis.VerifyCertificate(c); err == nil {
			r.OfferCertificate(c)
		} else if _, lacking := a.headers(a.lastHeader, a.lastHeader); lacking != nil || a.genesis.Record() == nil {
			return nil, err
		} else if log != nil { // no block is taken on its word
			log.Warn("the file's certificate is not of the finality key in force, and is left out; its blocks will be final once the node has linked them to a later one", "block", c.Block)
		}
	}
	a.next, a.offset = a.First, a.headerOffset(a.lastHeader+1)
	a.leaveOutVoid()
	tip, err := a.verifiedHeaders(a.Last, a.Last)
	if err != nil {
		return nil, err
	}
	r.OfferHeaders(tip...)
	return tip[0], nil
}

// leaveOutVoid ends the file below its last blocks, if a rules record may have voided those since it was written.
func (a *archive) leaveOutVoid() {
	void := func(height uint64) bool {
		_, err := a.verifiedHeaders(height, height)
		return errors.Is(err, chain.ErrMismatch)
	}
	if a.genesis.Record() == nil || !void(a.lastHeader) || void(a.First) {
		return
	}
	a.lastHeader = a.First + uint64(sort.Search(int(a.lastHeader-a.First), func(i int) bool { return void(a.First + uint64(i)) })) - 1
	if a.lastHeader < a.Last {
		a.leftOut = fmt.Errorf("blocks %d to %d are left out, since the rules record does not list the key that signed them; those below are imported", a.lastHeader+1, a.Last)
		a.Last = a.lastHeader
	}
}

// feed offers some of what the stages miss, and reports whether any was new.
func (a *archive) feed(ctx context.Context, r *runner) (bool, error) {
	for _, gap := range r.MissingHeaders() {
		first, last := max(gap.First, a.First), min(gap.Last, a.lastHeader)
		if first > last {
			continue
		}
		if gap.Rising {
			last = min(last, first+stride)
		}
		headers, err := a.verifiedHeaders(max(first, last-min(last, stride)), last)
		if err != nil {
			return false, err
		}
		if r.OfferHeaders(headers...) > 0 {
			return true, r.work(ctx)
		}
	}
	blocks, err := a.missingBlocks(r)
	for _, b := range blocks {
		if _, err := r.OfferBlock(b); err != nil {
			return false, err
		}
	}
	return len(blocks) > 0, errors.Join(err, r.work(ctx))
}

func (a *archive) missingBlocks(r *runner) (blocks []*chain.Block, err error) {
	size := 0
	for need := range r.MissingPayloads() {
		h := need.Header
		if size > importBytes {
			break
		} else if h.Height < a.First || h.Height > a.Last {
			continue
		}
		b, err := a.block(h.Height)
		if err != nil {
			return blocks, err
		}
		if b.Header.Ref() == h.Ref() {
			b.Header = h // whose signature has passed
			blocks, size = append(blocks, b), size+chain.HeaderBytes+h.PayloadBytes()
		}
	}
	return blocks, nil
}

// block reads the block at a height.
func (a *archive) block(height uint64) (*chain.Block, error) {
	if mark := (height - a.First) / markBlocks; mark < uint64(len(a.marks)) && height != a.next {
		a.next, a.offset = a.First+mark*markBlocks, a.marks[mark]
	}
	for {
		if a.next == a.First+uint64(len(a.marks))*markBlocks {
			a.marks = append(a.marks, a.offset)
		}
		headers, err := a.headers(a.next, a.next)
		if err != nil {
			return nil, err
		}
		h, offset := headers[0], a.offset
		if err := h.CheckLimits(); err != nil {
			return nil, fmt.Errorf("block %d: %w", a.next, err)
		}
		a.next, a.offset = a.next+1, offset+int64(h.PayloadBytes())
		if a.next > height {
			payload, err := a.read(offset, h.PayloadBytes())
			if err != nil {
				return nil, err
			}
			return &chain.Block{Header: h, Body: chain.BodyOf(payload[:h.BodyLen]), Diff: chain.DiffOf(payload[h.BodyLen:])}, nil
		}
	}
}

func (a *archive) headerOffset(height uint64) int64 {
	return int64(len(archiveMagic)+len(chain.Hash{})+2*8+chain.CertificateBytes) + int64(height-a.First)*int64(chain.HeaderBytes)
}

func (a *archive) verifiedHeaders(first, last uint64) ([]*chain.Header, error) {
	headers, err := a.headers(first, last)
	for _, err := range inParallel(headers, a.genesis.VerifyHeader) {
		if err != nil {
			return nil, err
		}
	}
	return headers, err
}

func (a *archive) headers(first, last uint64) (headers []*chain.Header, err error) {
	data, err := a.read(a.headerOffset(first), int(last-first+1)*chain.HeaderBytes)
	if err != nil {
		return nil, err
	}
	for encoded := range slices.Chunk(data, chain.HeaderBytes) {
		h, err := chain.DecodeHeader(encoded)
		if height := first + uint64(len(headers)); err != nil || h.Height != height {
			return nil, fmt.Errorf("header %d of the file is damaged", height)
		}
		headers = append(headers, h)
	}
	return headers, nil
}

func (a *archive) read(offset int64, size int) ([]byte, error) {
	data := make([]byte, size)
	if n, err := a.file.ReadAt(data, offset); n < size {
		return nil, fmt.Errorf("the file is cut short or cannot be read: %w", err)
	}
	return data, nil
}
