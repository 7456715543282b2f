package blockstore

import (
	"fmt"
	"syscall"
)

// Opening the store and pruning it both write before they free anything. So new blocks never take the last of a volume,
// and a node that has filled its own can still be started with a lower --history.

const (
	// The reserve is one part in reserveShare of the volume, up to mostReserveBytes. That holds all that pruning may move out of a segment.
	reserveShare     = 64
	mostReserveBytes = 2 * defaultSegmentBytes
)

// lacksRoom reports that so many more bytes would eat into the reserve. A disk that does not tell has none.
func (s *Store) lacksRoom(bytes uint64) bool {
	usage, err := s.logs.fs.GetDiskUsage(s.logs.path)
	return err == nil && usage.TotalBytes > 0 && usage.AvailBytes < bytes+min(usage.TotalBytes/reserveShare, mostReserveBytes)
}

// makeRoom prunes until there is room for so many bytes, or fails as a full disk does.
func (s *Store) makeRoom(bytes uint64, keep Retention) error {
	// No block goes while it is promised. This also ends the log with a small batch, since a start saves the last one again.
	err := s.write(func() error {
		p := s.Progress()
		p.Kept.From, p.Recorded = max(p.Kept.From, keep.From), s.copies.sequence
		return inOrder(func() error { return s.append(nil, &p) }, s.writeRecord)
	})
	if err != nil {
		return err
	}
	for s.lacksRoom(bytes) {
		due := s.due(keep)
		if len(due) == 0 {
			return fmt.Errorf("%s: %w, but for a reserve with which to prune", s.logs.path, syscall.ENOSPC)
		}
		if err := s.retire(due[:1], keep); err != nil {
			return err
		}
	}
	return nil
}
