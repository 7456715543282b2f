package group

import (
	"archive/zip"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Each file has three members' directories, with 23 blocks and a snapshot. They start at new addresses, which takes a release.
func TestAGroupCarriesOnFromTheDirectoriesOfEachRelease(t *testing.T) {
	testmark.Slow(t)
	for _, release := range []string{"3a3940b7", "28fb20fa"} {
		t.Run(release, func(t *testing.T) {
			dir := t.TempDir()
			stored, err := zip.OpenReader("testdata/" + release + ".zip")
			if err == nil {
				err = errors.Join(os.CopyFS(dir, stored), stored.Close())
			}
			if err != nil {
				t.Fatal(err)
			}
			c := newCluster(t, 3)
			c.useStored(dir)
			c.start(c.machines...)
			j := c.machines[0].group().Journal()
			base, path := j.Path(network.Genesis.First(), j.State().Tip.Ref())
			if base.Height != 0 || len(path) != 23 {
				t.Fatalf("it has %d blocks after block %s", len(path), base)
			}
			for _, block := range path {
				c.confirmed = append(c.confirmed, block.Header)
			}
			c.eventually("they are released", func() bool { return c.machines[0].group().Release(t.Context()) == nil })
			c.commit(1)
			c.settle()
			c.wantSettled(c.settleBlock(c.machines[0]), c.machines...)
		})
	}
}

// useStored gives the machines the keys and the directories of testdata/write_test.go.
func (c *cluster) useStored(dir string) {
	for i, m := range c.machines {
		m.cfg.Key = ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))
		m.Key, m.cfg.FS, m.cfg.Dir = m.cfg.Key.Public().(ed25519.PublicKey), nil, filepath.Join(dir, fmt.Sprint(i))
	}
	for _, m := range c.machines {
		m.cfg.Members = membersOf(c.machines...)
	}
}
