package blockstore

// twice runs an fsync on two goroutines, and returns when either has ended.
// It is only a trial: Linux reports a failed write once to each descriptor, so each call would need its own.
func twice(sync func() error) error {
	done := make(chan error, 2)
	for range cap(done) {
		go func() { done <- sync() }()
	}
	return <-done
}
