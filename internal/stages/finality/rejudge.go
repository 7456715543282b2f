package finality

import (
	"cmp"
	"fmt"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func (c Config) ruleName() string { return cmp.Or(c.RuleName, fmt.Sprintf("%T", c.Rule)) }

// Rejudges reports whether Inspect would judge saved blocks by other keys or another rule than before.
func (c Config) Rejudges(saved blockstore.Progress) bool {
	return !saved.HasKeysOf(c.Genesis) || (c.Rule != nil && (saved.Rule != c.ruleName() || len(saved.Unruled) > 0))
}
