package main

import (
	"os"
	"testing"
)

func TestACheckCallsTheLossOfAllBlocksDamageAndNotAWrongDirectory(t *testing.T) {
	s := newShell(t)
	s.launchNetwork()
	s.expect("db check --genesis genesis.json --datadir d", "holds no node's data")
	t.Run("a first life", func(t *testing.T) {
		shell{t}.node("d", "--genesis genesis.json")
		shell{t}.sealBlock("d")
	})
	s.check(os.RemoveAll("d/blocks"))
	s.expect("db check --genesis genesis.json --datadir d", "lost or unreadable", "error: ")
	if _, err := os.Stat("d/blocks"); err == nil {
		t.Error("a plain check has written")
	}
	s.expect("db check --repair --genesis genesis.json --datadir d", "Start the node")
}
