package group

import (
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestAReleaseCanBeRepeatedAfterAPowerCutAtAnyOfItsSyncs(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	c.kill(c.machines...)
	stays, moved := c.machines[0], c.machines[1]
	moved.Address = c.address(99)
	moved.cfg.Members = membersOf(c.machines...)
	disks, cuts := [2]*vfs.MemFS{stays.cfg.FS.(*vfs.MemFS), moved.cfg.FS.(*vfs.MemFS)}, make(chan [2]vfs.FS, 40)
	for i, disk := range disks {
		c.restartOn(c.machines[i], onWrite(disk, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				select {
				case cuts <- [2]vfs.FS{disks[0].CrashClone(vfs.CrashCloneCfg{}), disks[1].CrashClone(vfs.CrashCloneCfg{})}:
				default:
				}
			}
			return nil
		}))
	}
	c.release(stays)
	c.kill(stays, moved)
	close(cuts)
	t.Log(len(cuts), "cuts")
	confirmed := c.confirmed
	for cut := range cuts {
		c.restartOn(stays, cut[0])
		c.restartOn(moved, cut[1])
		c.release(stays)
		c.confirmed = confirmed
		c.commit(1)
		c.settle()
		c.kill(stays, moved)
	}
}

func TestOfTwoReleasesOnlyOneWinsATerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.start(c.machines[0])
	g := c.machines[0].group()
	if err := g.transport.spendVote(7, "first"); err != nil {
		t.Fatal(err)
	}
	c.refused(g.transport.spendVote(7, "second"), "has come first")
	c.refused(g.operator.enact(decree{Term: 6, Roster: g.ownRoster()}), "has come first")
}

func TestOnlyAMembersIntroductionByALaterLogIsFollowed(t *testing.T) {
	c := runningCluster(t, 3)
	issuer, judge := c.machines[0], c.machines[1].group()
	now := judge.store.last()
	future := logPosition{now.Term + termGap, 1}
	for name, try := range map[string]struct {
		at             logPosition
		forged, stolen bool
	}{"sound": {at: future}, "old": {at: now}, "forged": {at: future, forged: true}, "stolen": {at: future, stolen: true}} {
		stranger, signer := c.newMachine(), &surveyor{core: &core{self: issuer.Member, cfg: issuer.cfg}}
		if try.forged {
			signer.cfg = stranger.cfg
		}
		shown, err := x509.ParseCertificate(signer.introduce(stranger.Member, report{Last: try.at, Roster: roster{{Member: stranger.Member}}}))
		if err != nil {
			t.Fatal(err)
		}
		holder := stranger
		if try.stolen {
			holder = c.newMachine()
		}
		admitted := judge.surveyor.admits(holder.ID(), []*x509.Certificate{shown})
		if _, asked := judge.surveyor.callers.seen.Load(fmt.Sprint(stranger.Member)); admitted || asked != (name == "sound") {
			t.Errorf("%s: admitted is %t, and asked is %t", name, admitted, asked)
		}
	}
}

func TestWhatADeadLeaderLeftInItsConnectionIsNotSavedAfterARelease(t *testing.T) {
	c := runningCluster(t, 3)
	entries, _ := c.machines[0].group().Journal().Export(0)
	c.kill(c.machines...)
	c.restartOn(c.machines[1], vfs.NewCrashableMem())
	g := c.machines[1].group()
	stream, sender := io.Pipe()
	defer stream.Close()
	go func() {
		defer sender.Close()
		_ = binary.Write(sender, binary.BigEndian, journal.Position{})
		_, _ = g.operator.fence(7, "a release")
		_, _ = io.Copy(sender, entries)
	}()
	_, err := g.transport.importJournal(&raft.InstallSnapshotRequest{Term: 6}, stream)
	if saved := g.report().Entries; err == nil || saved > 0 {
		t.Errorf("it has saved %d entries: %v", saved, err)
	}
}
