# A new publisher on the old trees

**Decision.** A stripe may enter its tree anywhere. A node that gets a chunk from a child, or from a new publisher, passes it up to its parent for a few seconds ([`reverse.go`](../internal/relay/reverse.go)).

All figures are simulated, from one run each.
