package group

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// A member of release 28fb20fa acknowledges an entry of an unknown kind and skips it, and could then be elected without it.
// So each member has a format on disk, which only rises, and two rules hold:
//
//   - It raises its format before it proposes or saves an entry that needs that. An older program then refuses its directory.
//   - It exchanges nothing with a program that does not know its format.
//
// To keep the group whole, the first member to raise it waits until all report that they know it. The others follow that one.
// A release waits for none that is missing, since the group may have lost its format with its disks.

// oldestRelease is the one that has format 1, and whose members this version works with.
const oldestRelease = "28fb20fa"

// errTooOld is for a member that would count as agreeing with any genesis file, and would sign on old disks without hearing a peer.
var errTooOld = errors.New("it runs a release older than " + oldestRelease + ", such as 3a3940b7, and is refused; upgrade it to " + oldestRelease +
	" first, or stop all members and upgrade them together")

// handleMember refuses a call of such a member, which does not say who it is.
func (g *Group) handleMember(ctx context.Context, r request) (response, error) {
	if r.From == nil && r.Op != opProbe { // which names none in any release
		return response{}, fmt.Errorf("the caller: %w", errTooOld)
	}
	return g.handle(ctx, r)
}

// isTooOld goes by a member's last report.
func (v *surveyor) isTooOld(id string) bool {
	members := v.roster()
	i := members.index(id)
	return i >= 0 && (*v.heard.Load())[members[i].Member.String()].err == errTooOld
}

// digestOf stands for a member's keys in its answer to a ping. A leader of oldestRelease asks for it before each commit.
func digestOf(keys []chain.Sequencer) uint64 {
	sum := (&chain.Genesis{Sequencers: lastKeys(keys)}).KeysHash()
	return binary.BigEndian.Uint64(sum[:])
}

func errOutdated(format int) error {
	return fmt.Errorf("it runs a release that does not know format %d of the group's log, such as %s, and is refused; upgrade it", format, oldestRelease)
}

// raiseFormat fails only if the member has stopped, or cannot read that format.
func (c *core) raiseFormat(to int) error {
	if to <= int(c.links.format.Load()) {
		return nil
	} else if to > c.cfg.knows {
		return errOutdated(to)
	}
	var saving sync.WaitGroup // since a failing store ends its caller's goroutine
	saving.Go(func() {
		_ = c.store.saveState(func(v *savedState) { v.Format = max(v.Format, to) })
		if format := c.store.format(); c.links.format.Swap(int64(format)) != int64(format) {
			c.cfg.Log.Info("the group's log has a new format, so members of older releases are refused from now on", "format", format)
		}
	})
	saving.Wait()
	return c.Err()
}

func (s *store) format() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.Format
}

// followFormat takes the format that all of some members know, or that any has taken.
func (v *surveyor) followFormat(members roster, heard answers) {
	format := v.cfg.knows
	for _, s := range members {
		format = min(format, heard.of(s).Knows)
	}
	for _, got := range heard {
		format = max(format, got.Format)
	}
	_ = v.raiseFormat(format) // the others refuse a member that cannot
}

// CheckFormat implements journal.Log.
func (g *Group) CheckFormat(format int) error {
	if format <= int(g.links.format.Load()) {
		return nil
	}
	var awaited []string
	for _, s := range g.surveyor.roster() {
		if g.surveyor.heard.Load().of(s).Knows < format {
			awaited = append(awaited, s.Member.Address)
		}
	}
	err := fmt.Errorf("%w: it needs format %d of the group's log, which begins once every member has reported that it knows that", journal.ErrRejected, format)
	if len(awaited) > 0 {
		err = fmt.Errorf("%w; silent or still of release %s: %s", err, oldestRelease, strings.Join(awaited, ", "))
	}
	return err
}

// olderConn is to a program that knows only an earlier format. It carries nothing once this member has passed that.
type olderConn struct {
	net.Conn
	links *links
	knows int
}

func (c olderConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if refusal := c.links.checkKnows(c.knows); refusal != nil {
		return 0, errors.Join(refusal, c.Close())
	}
	return n, err
}

func (c olderConn) Write(p []byte) (int, error) {
	if refusal := c.links.checkKnows(c.knows); refusal != nil {
		return 0, errors.Join(refusal, c.Close())
	}
	return c.Conn.Write(p)
}

func (l *links) checkKnows(knows int) error {
	if format := int(l.format.Load()); knows < format {
		return errOutdated(format)
	}
	return nil
}
