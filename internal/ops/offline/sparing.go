package offline

import (
	"errors"

	"github.com/tessel-network/tessel/internal/storage"
)

var errNeedsNode = errors.New("the state on disk is damaged, or does not fit the saved blocks, and has been left as it is; " +
	"start the node, which can mend it with its settings and its peers")

// sparingState is the state as a tool's stages see it. They have no peers and may lack the node's
// checkpoint, so they would give up much that the node can use. They may add to it, and give up nothing.
type sparingState struct{ *storage.OnDisk }

// Reset fails unless the state holds nothing.
func (s sparingState) Reset() error {
	if _, importing := s.Importing(); importing || s.Head().Height > 0 {
		return errNeedsNode
	}
	return s.OnDisk.Reset()
}

func (s sparingState) SetAside() error { return errNeedsNode }

// DropIncoming leaves it for the node's next start.
func (s sparingState) DropIncoming() error { return nil }
