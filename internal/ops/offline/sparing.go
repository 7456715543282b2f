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

// Reset fails unless the state holds nothing, or only a copy of remains.
func (s sparingState) Reset() error {
	if _, importing := s.Importing(); (importing && s.Remains() == nil) || (!importing && s.Head().Height > 0) {
		return errors.Join(errNeedsNode, s.Damage())
	}
	return s.OnDisk.Reset()
}

// DropRemains leaves them for the node's next start.
func (s sparingState) DropRemains() error { return nil }

func (s sparingState) KeepRemains() (bool, error) { return true, nil }
