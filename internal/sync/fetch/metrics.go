package fetch

// Counters count since the start.
type Counters struct {
	Requests, Refusals, Timeouts, Hedges, Cancels uint64
	Lies, Searches                                uint64
	BytesReceived                                 uint64 // in answers
	BytesKept                                     uint64 // of those, what was still needed
}

// Status is a picture of the download.
type Status struct {
	// Stuck says, for an operator, why nothing has arrived for a while although
	// something is missing. Otherwise it is empty.
	Stuck    string
	Counters Counters
}

// Status describes the download.
func (f *Fetcher) Status() Status {
	status := Status{f.search.stuck, f.counters}
	if q := &f.search; status.Stuck == "" && f.lacksHolder() && q.unheld.what == "blocks" && !f.chain.Status().Snapshot {
		status.Stuck = q.unheld.String() // though new headers keep coming
	}
	return status
}
