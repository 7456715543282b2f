package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The whole check takes too long for every change, and an edit to a defence
// would otherwise leave its entry behind unnoticed.
func TestEveryListedDefenceIsInTheCodeAndEveryMarkedOneIsListed(t *testing.T) {
	t.Chdir("../..")
	all, x, err := load()
	if err != nil || len(all) == 0 {
		t.Fatalf("%d defences: %v", len(all), err)
	}
	for _, d := range all {
		if _, err := d.mutant(x); err != nil {
			t.Errorf("%s: %v; bring its entry in %s up to date", d.Name, err, list)
		}
		delete(x.sites, strings.ToLower(d.Name))
	}
	for name, sites := range x.sites {
		t.Errorf("%s marks %q, which is not in %s", sites[0].file, name, list)
	}
}

func TestADefenceIsFoundAfterARenameOrAMoveButNotAfterItHasChanged(t *testing.T) {
	d := defence{Name: "Queues are bounded", Old: "len(s.queue) < maxQueue", New: "len(s.queue) < 1000*maxQueue"}
	for code, want := range map[string]string{
		"if len(s.queue) < maxQueue {":                   "if len(s.queue) < 1000*maxQueue {",
		"if len(p.waiting) < limit {":                    "if len(p.waiting) < 1000*limit {",
		"if len(s.a) < b && len(s.waiting) < maxQueue {": "if len(s.a) < b && len(s.waiting) < 1000*maxQueue {",
		"if len(s.queue) <= maxQueue {":                  "",
		"if len(s.a) < b && len(s.c) < d {":              "",
		"wait()\nif len(s.queue) < maxQueue {":           "",
	} {
		const comment = "// Defence: queues are bounded.\n"
		x := &index{sites: map[string][]site{}}
		x.add("any/file.go", comment+code)
		m, err := d.mutant(x)
		if got := strings.TrimPrefix(m.source, comment); got != want {
			t.Errorf("%q became %q: %v", code, got, err)
		}
	}
}

// markedTests stands for a package with a long test of a defence, and a test of an open bug.
var markedTests = fmt.Sprintf(`package gate

import ("os"; "testing")

func mark(t *testing.T, as string) {
	if os.Getenv(%q) == "" {
		t.Skip()
	}
	t.Log(as)
}

func TestLong(t *testing.T) {
	if mark(t, %q); !shut {
		t.Fail()
	}
}

func TestOpenBug(t *testing.T) { mark(t, %q); t.Fail() }
`, testmark.Variable, testmark.MustPass, testmark.MustFail)

func TestALongTestHoldsADefenceAndATestOfAnOpenBugDoesNot(t *testing.T) {
	testmark.Slow(t)
	const gate = "package gate\n\nconst shut = "
	t.Chdir(t.TempDir())
	for name, source := range map[string]string{"go.mod": "module gate\n", "gate.go": gate + "true", "gate_test.go": markedTests} {
		if err := os.WriteFile(name, []byte(source), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	m := mutant{"gate.go", gate + "false", "."}
	if failed, err := m.check("Test", t.TempDir()); err != nil || !slices.Equal(failed, []string{"TestLong"}) {
		t.Errorf("%v failed: %v", failed, err)
	}
	if failed, err := m.check("TestOpenBug", t.TempDir()); err == nil {
		t.Errorf("%v held it", failed)
	}
}
