package sequencer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// fetchAttempts bounds how often one call begins again. The first may resume a fetch that
// is days old. After that, only a node that keeps very few blocks can outrun it.
const fetchAttempts = 3

// fetchSavePeriod is how much of a fetch a power cut may lose.
const fetchSavePeriod = time.Second

// errCannotResume means that the node's final state does not follow from the chunks so far.
var errCannotResume = errors.New("the node cannot continue the part of the state that has been fetched")

// stateSource is the part of a Node from which a state is fetched.
type stateSource interface {
	Block(context.Context, api.BlockID) (*chain.Block, error)
	StateChunk(context.Context, proof.Prefix) (*chain.Header, *proof.Chunk, error)
}

// fetchState replaces whatever a store holds with the node's state at a recent final block, and
// returns that block's header once the state is durable and has its signed root. After an error or
// a crash the store may be importing, and then has no use but to be passed here again, which resumes.
//
// Each chunk is of the block that is final when it is read, and those before it are at once rolled
// forward to that block. So it holds one chunk at a time, and however long it takes, the node need only keep
// the blocks that become final between two chunks.
func fetchState(ctx context.Context, node stateSource, genesis *chain.Genesis, store *statedb.Store) (*chain.Header, error) {
	f := &stateFetch{node: node, genesis: genesis, store: store}
	_, resume := store.Importing()
	for attempt := 1; ; attempt++ {
		header, err := f.run(ctx, resume && attempt == 1)
		switch {
		case err == nil:
			return header, nil
		case !errors.Is(err, errCannotResume):
			return nil, fmt.Errorf("fetching the state from the node: %w", err)
		case attempt == fetchAttempts:
			return nil, fmt.Errorf("%w; raise its --history above the number of blocks that become final at once", err)
		}
	}
}

type stateFetch struct {
	node    stateSource
	genesis *chain.Genesis
	store   *statedb.Store
	saved   time.Time // when the chunks so far were last made durable
}

func (f *stateFetch) run(ctx context.Context, resume bool) (header *chain.Header, err error) {
	if resume {
		header, err = f.addChunk(ctx)
	} else {
		header, err = f.begin(ctx)
	}
	for ; err == nil; header, err = f.addChunk(ctx) {
		if p, _ := f.store.Importing(); len(p.Missing) == 0 {
			return header, f.finish(ctx, header)
		}
	}
	return nil, err
}

// begin leaves the store as it is unless the first chunk is proved.
func (f *stateFetch) begin(ctx context.Context) (*chain.Header, error) {
	header, chunk, err := f.provedChunk(ctx, proof.Prefix{})
	if err != nil {
		return nil, err
	}
	return header, f.store.BeginImport(chunk.Chunk)
}

// addChunk imports the next chunk, and returns the block that all are then at.
func (f *stateFetch) addChunk(ctx context.Context) (*chain.Header, error) {
	p, _ := f.store.Importing()
	var next proof.Prefix // after a crash that followed the last chunk, any will do to learn the block
	if len(p.Missing) > 0 {
		next = p.Missing[0]
	}
	header, chunk, err := f.provedChunk(ctx, next)
	if err != nil {
		return nil, err
	}
	if header.Height < p.Highest {
		return nil, fmt.Errorf("%w: its finality has gone back from height %d to %d", errCannotResume, p.Highest, header.Height)
	}
	if header.Height > p.Lowest || time.Since(f.saved) > fetchSavePeriod { // rolling saves too
		err, f.saved = f.store.RollImport(ctx, f.blocks(ctx, p.Lowest+1, header.Height), header.Height), time.Now()
	}
	if errors.Is(err, api.ErrPruned) {
		return nil, fmt.Errorf("%w: %w", errCannotResume, err)
	} else if err != nil {
		return nil, err
	}
	return header, f.store.ImportVerified(chunk)
}

func (f *stateFetch) finish(ctx context.Context, at *chain.Header) error {
	err := f.store.FinishImport(ctx, statedb.Each(), at.Ref(), at.StateRoot, at.Ref())
	if _, wrong := errors.AsType[*statedb.WrongRootError](err); wrong { // earlier chunks were of another branch
		return fmt.Errorf("%w: %v", errCannotResume, err)
	}
	return err
}

func (f *stateFetch) provedChunk(ctx context.Context, prefix proof.Prefix) (*chain.Header, *statedb.Verified, error) {
	header, chunk, err := f.node.StateChunk(ctx, prefix)
	if err != nil {
		return nil, nil, err
	}
	if chunk.Height != header.Height || !prefix.Covers(chunk.Prefix) {
		return nil, nil, fmt.Errorf("asked for %s, the node gave %s of height %d with block %s", prefix, chunk.Prefix, chunk.Height, header.Ref())
	}
	if header.Ref() != f.genesis.First() { // which nobody signs
		err = f.genesis.VerifyHeader(header)
	}
	verified, unproved := statedb.Verify(chunk, header.StateRoot)
	return header, verified, errors.Join(err, unproved)
}

// blocks yields the node's blocks between two heights. The root at the end shows whether they were the right ones.
func (f *stateFetch) blocks(ctx context.Context, first, last uint64) statedb.Blocks {
	return statedb.ReadInOrder(int(last+1-first), 1, func(i int) (statedb.Block, error) {
		height := first + uint64(i)
		block, err := f.node.Block(ctx, api.AtHeight(height))
		if err == nil {
			err = block.Check()
		}
		if err != nil {
			return statedb.Block{}, fmt.Errorf("block %d: %w", height, err)
		}
		return statedb.BlockOf(block.Header, block.Diff), nil
	})
}
