package stages

// TreeLen counts the headers in the tree.
func (s *Stages) TreeLen() int { return s.tree.Len() }

// PageAwaitsCommit reports whether the page that has a height cannot be folded yet, as the disk lacks some of it.
func (s *Stages) PageAwaitsCommit(height uint64) bool {
	first, last := s.tree.Page(height)
	for height := first; height <= last; height++ {
		for n := range s.tree.At(height) {
			if n.Notes.Held() != n.Notes.Saved() {
				return true
			}
		}
	}
	return false
}
