package recovery

// WatchNextBlock is the skip's part of Step.
func (r *Recovery) WatchNextBlock() { r.skip.watch() }
