package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// damageStopped harms the files of a node that is down, and damageRunning those of one that is up.
const damageStopped, damageRunning = "damage", "damage while running"

// loseFile is damage that the node must name in its log.
const loseFile = "lose a file"

// damageUnderfoot harms a running node's files, and leaves it time to meet the damage.
func (v *victim) damageUnderfoot(ctx context.Context) error {
	v.life.DamagedAt = now()
	err := v.damage(&v.life.settings)
	sleep(ctx, between(v.rng, 1, 10))
	return err
}

// damage harms one to three of a node's files, and notes how in its log.
func (v *victim) damage(disk *settings) error {
	var done []string
	for range 1 + v.rng.IntN(3) {
		pattern := pick(v.rng, "blocks/*", "blocks/*", "blocks/*.log", "state/*", "state/*", "state/*/*", "peers", "node.key", "[bs]*")
		files, _ := filepath.Glob(filepath.Join(v.datadir(), pattern)) // a valid pattern
		if len(files) == 0 {
			continue
		}
		path := pick(v.rng, files...)
		how := pick(v.rng, "deleted", "deleted", "cut short", "flipped", "flipped", "zeroed", "stale", "abandoned", "foreign", "replaced", "swapped", "lengthened")
		info, err := os.Stat(path)
		twin := pattern == "node.key" && how == "foreign" // two nodes with one id are an operator's mistake
		if err != nil || info.Size() == 0 || twin {
			continue
		}
		harm := v.harm
		if info.IsDir() {
			harm = v.harmDir
		}
		// A running node may delete a file first, and the other copy may lack it.
		if err := harm(path, how, pick(v.rng, files...)); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if from := map[string]*settings{"stale": v.backup, "abandoned": v.abandoned}[how]; from != nil && strings.HasPrefix(path+"/", filepath.Join(v.datadir(), "blocks")+"/") {
			disk.CopiedCheckpoint = cmp.Or(from.Checkpoint, from.CopiedCheckpoint, disk.CopiedCheckpoint)
			if info.Name() == "blocks" {
				v.inheritGaps(disk, from)
			}
		}
		disk.StateHarmed = disk.StateHarmed || v.inState(path)
		done = append(done, strings.TrimPrefix(path, v.datadir())+" "+how)
	}
	return v.note(done...)
}

func (v *victim) inState(path string) bool {
	return strings.HasPrefix(path, filepath.Join(v.datadir(), "state"))
}

// inheritGaps notes what a disk may lack once all of its blocks/ is another's. That makes it an
// old disk, whereas a single file from another disk is damage, and excuses no missing block.
func (v *victim) inheritGaps(disk, from *settings) {
	disk.CopiedStart, disk.CopiedPruning = from.CopiedStart, from.CopiedPruning
	if from.Checkpoint != nil {
		disk.CopiedStart = max(disk.CopiedStart, from.Checkpoint.Height)
	}
	if from.History > 0 && from.History < cmp.Or(disk.History, math.MaxInt64) {
		_, tip := statusOf(v.net.Sequencer.RPC)
		disk.CopiedPruning = max(disk.CopiedPruning, tip.Finalized.Height)
	}
}

// loseFile deletes or halves a file that a stopped node needs. It returns that file's name if
// the node must miss it, which is so if the process stopped cleanly and met no damage underfoot.
func (v *victim) loseFile(disk *settings) (string, error) {
	files, _ := filepath.Glob(filepath.Join(v.datadir(), pick(v.rng, "blocks/FORMAT", "blocks/MANIFEST", "blocks/*.log", "blocks/*.log", "state/checkpoint", "state/*.tree")))
	if len(files) == 0 {
		return "", nil
	}
	path, how := pick(v.rng, files...), pick(v.rng, "deleted", "halved")
	info, err := os.Stat(path)
	if err != nil || info.Size() <= emptyLogBytes {
		return "", err
	}
	disk.StateHarmed = disk.StateHarmed || v.inState(path)
	if how == "deleted" {
		err = os.Remove(path)
	} else {
		err = os.Truncate(path, info.Size()/2)
	}
	err = errors.Join(err, v.note(strings.TrimPrefix(path, v.datadir())+" "+how))
	if mayBeSpare(path, how, files) || v.exited == nil || !strings.HasSuffix(v.life.Output, "msg=stopped\n") || v.life.DamagedAt != 0 {
		return "", err
	}
	return info.Name(), err
}

// mayBeSpare reports whether a loss may have taken nothing that had been saved.
func mayBeSpare(path, how string, likeFiles []string) bool {
	alone := func(pattern string) bool {
		others, _ := filepath.Glob(filepath.Join(filepath.Dir(path), pattern)) // a valid pattern
		return len(others) == 0
	}
	switch name := filepath.Base(path); {
	case strings.HasSuffix(name, ".log"): // an older one may hold only a batch that was written afresh after a crash
		return path != slices.Max(likeFiles)
	case strings.HasSuffix(name, ".tree"): // its end may have been written after the last checkpoint
		return how == "halved"
	case name == "MANIFEST":
		return alone("*.page")
	case name == "checkpoint":
		return alone("*.tree")
	}
	return false
}

// note counts harms, and lists them in the node's log.
func (v *victim) note(done ...string) error {
	v.mu.Lock()
	v.rec.FilesDamaged += len(done)
	v.mu.Unlock()
	log, err := os.OpenFile(v.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	fmt.Fprintln(log, "---", clock(now()), strings.Join(done, ", "))
	return log.Close()
}

// emptyLogBytes is more than a log without records has.
const emptyLogBytes = 200

// otherCopy is where the same file is in an older copy, in an abandoned one, or in another node's directory.
func (v *victim) otherCopy(path, how string) string {
	dirs := map[string]string{"stale": v.backupDir(), "abandoned": v.abandonedDir(), "foreign": v.net.Nodes[len(v.net.Nodes)-1].Datadir}
	if dirs[how] == "" {
		return ""
	}
	return filepath.Join(dirs[how], strings.TrimPrefix(path, v.datadir()))
}

// harmDir deletes a whole directory of a node that is down, or replaces it with another copy.
func (v *victim) harmDir(path, how, _ string) error {
	if !v.gone(0) {
		return fs.ErrNotExist
	}
	other := v.otherCopy(path, how)
	if _, err := os.Stat(other); err != nil {
		return os.RemoveAll(path)
	}
	return copyDir(other, path)
}

// harm changes a file in place, so that a node which has it open sees the change.
func (v *victim) harm(path, how, sibling string) error {
	switch how {
	case "deleted":
		return os.Remove(path)
	case "stale", "abandoned", "foreign":
		return overwrite(path, v.otherCopy(path, how))
	case "swapped":
		if info, err := os.Stat(sibling); err != nil || info.IsDir() || path == sibling {
			return fs.ErrNotExist
		}
		return errors.Join(os.Rename(path, path+"~"), os.Rename(sibling, path), os.Rename(path+"~", sibling))
	case "replaced":
		return overwrite(path, sibling)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	at := v.rng.Int64N(max(1, info.Size()))
	switch how {
	case "cut short":
		return file.Truncate(at)
	case "lengthened":
		return file.Truncate(info.Size() + at)
	case "zeroed":
		_, err = file.WriteAt(make([]byte, min(info.Size()-at, pick[int64](v.rng, 512, 1<<16))), at)
		return err
	}
	for range pick(v.rng, 1, 20) {
		var b [1]byte
		_, _ = file.ReadAt(b[:], at) // past the end, any byte will do
		b[0] ^= 1 << v.rng.IntN(8)
		if _, err := file.WriteAt(b[:], at); err != nil {
			return err
		}
		at = v.rng.Int64N(max(1, info.Size()))
	}
	return nil
}

func overwrite(path, from string) error {
	if info, err := os.Stat(from); err != nil || info.IsDir() {
		return fs.ErrNotExist
	}
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// damaged reports whether the process can have met a damaged file by some time.
func (l *life) damaged(by int64) bool { return l.Damaged || (l.DamagedAt != 0 && l.DamagedAt <= by) }

// rebuilding reports whether a status may be that of a node which is building its damaged state again.
func (l *life) rebuilding(v *view) bool { return l.damaged(v.Got) && v.State == "syncing" }

// reportedDamage reports whether the process said that some file of its own is damaged.
func (l *life) reportedDamage() bool { return slices.ContainsFunc(l.Alarms, namesDamage.MatchString) }

// startedWithoutBlocks reports whether damage during a stale start has taken blocks that the process before
// had saved, without the node's knowledge. To such a node its disk is simply an old one.
func (l *life) startedWithoutBlocks(was, is *view) bool {
	underfoot := l.DamagedAt != 0 && l.DamagedAt <= is.Got
	return l.AllowStaleStart && was.Got < l.Start && underfoot && !l.reportedDamage() && min(is.Saved.Bodies, is.Saved.Diffs) < was.Head.Height
}

// fetchedAnew returns the base, above one block and on the way to another, at which
// a node showed that it had fetched its damaged state again. Otherwise it returns nil.
func (c *checker) fetchedAnew(l *life, from, to *link) *link {
	for _, v := range c.heads[l] {
		if l.damaged(v.Got) && v.base.Height > from.Height && to.contains(v.base) {
			return v.base
		}
	}
	return nil
}

// admitsLoss reports whether a node that refused a block said that it is damaged, or listed it in a gap.
func (b bracket) admitsLoss(ask call, l *link) bool {
	hasBlock := func(g gap) bool { return l != nil && g.First <= l.Height && l.Height <= g.Last }
	return strings.Contains(ask.Message, "damaged") || slices.ContainsFunc(slices.Concat(b.before.Gaps, b.after.Gaps), hasBlock)
}
