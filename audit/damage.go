package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// damageStopped harms the files of a node that is down, and damageRunning those of one that is up.
const damageStopped, damageRunning = "damage", "damage while running"

// damageUnderfoot harms a running node's files, and leaves it time to meet the damage.
func (v *victim) damageUnderfoot(ctx context.Context) error {
	v.life.DamagedAt = now()
	err := v.damage()
	sleep(ctx, between(v.rng, 1, 10))
	return err
}

// damage harms one to three of the files in blocks/ and state/, and notes how in the node's log.
func (v *victim) damage() error {
	var done []string
	for range 1 + v.rng.IntN(3) {
		files, _ := filepath.Glob(filepath.Join(v.datadir(), pick(v.rng, "blocks", "state"), "*")) // a valid pattern
		if len(files) == 0 {
			continue
		}
		path, how := pick(v.rng, files...), pick(v.rng, "deleted", "cut short", "flipped", "flipped", "zeroed", "stale", "replaced")
		if info, err := os.Stat(path); err != nil || info.IsDir() || info.Size() == 0 {
			continue
		}
		// A running node may delete a file first, and the older copy may lack it.
		if err := v.harm(path, how, pick(v.rng, files...)); err == nil {
			done = append(done, filepath.Base(path)+" "+how)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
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

// harm changes a file in place, so that a node which has it open sees the change.
func (v *victim) harm(path, how, sibling string) error {
	switch how {
	case "deleted":
		return os.Remove(path)
	case "stale":
		return overwrite(path, filepath.Join(v.backupDir(), strings.TrimPrefix(path, v.datadir())))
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
