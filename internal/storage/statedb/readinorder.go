package statedb

import "sync"

const (
	// readerBlocks is enough work to be worth a goroutine. With maxReaders it
	// bounds what is read before the state wants it, to 32 MB of full blocks.
	readerBlocks = 4
	maxReaders   = 8
)

// ReadInOrder yields so many blocks, up to the first that fails. Reading a diff
// back and hashing it again is a fifth of a window's time if one core does it, so
// a long path is read on several.
func ReadInOrder(count, readers int, read func(i int) (Block, error)) Blocks {
	readers = min(readers, maxReaders)
	if readers > 1 && count > readerBlocks {
		return readSideBySide(count, readers, read)
	}
	return func(yield func(Block, error) bool) {
		for i := range count {
			if b, err := read(i); !yield(b, err) || err != nil {
				return
			}
		}
	}
}

// reading is one goroutine's blocks, and the error that cut them short.
type reading struct {
	done   sync.WaitGroup
	blocks []Block
	err    error
}

func startReading(from, to int, read func(i int) (Block, error)) *reading {
	r := new(reading)
	r.done.Go(func() {
		for i := from; i < to && r.err == nil; i++ {
			var b Block
			b, r.err = read(i)
			if r.err == nil {
				b.Diff.Len() // which parses it, once
				r.blocks = append(r.blocks, b)
			}
		}
	})
	return r
}

func readSideBySide(count, readers int, read func(i int) (Block, error)) Blocks {
	return func(yield func(Block, error) bool) {
		var queue []*reading
		defer func() {
			for _, r := range queue {
				r.done.Wait()
			}
		}()
		for next := 0; next < count || len(queue) > 0; queue = queue[1:] {
			for ; next < count && len(queue) < readers; next += readerBlocks {
				queue = append(queue, startReading(next, min(next+readerBlocks, count), read))
			}
			r := queue[0]
			r.done.Wait()
			for _, b := range r.blocks {
				if !yield(b, nil) {
					return
				}
			}
			if r.err != nil {
				yield(Block{}, r.err)
				return
			}
		}
	}
}
