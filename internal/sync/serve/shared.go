package serve

// This file applies the rules of full.go to a full link that the node shares with its neighbours. It takes no
// crowd, since the askers of them all add up, and seniors have no share, since the link is not the node's own.
//
// Only its peers' word shows a node such a link. So the rules hold only for a peer that sees the queue itself,
// and since a bad path looks the same, only for a while.

// sparesSharedLink reports that the rules hold for a request.
func (s *Server) sparesSharedLink(c *client, j *job) bool {
	return j.wants > 0 && s.env.Link().QueuesAtFullLink(c.peer) && c.sparing.Bears(s.env.Now())
}

// sharedLinkFull reports that it is not the node's turn to send an answer across.
func (s *Server) sharedLinkFull() bool {
	link := s.env.Link()
	return link.SharedQueue > 0 && s.backlog(func(*job) bool { return true })+link.ExportWait > fullBacklog
}
