//go:build linux

package main

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// checkout makes the files the working directory.
func checkout(t *testing.T, files map[string]string) {
	t.Helper()
	tree, dir := fstest.MapFS{}, t.TempDir()
	for name, text := range files {
		tree[name] = &fstest.MapFile{Data: []byte(text)}
	}
	check(t, os.CopyFS(dir, tree))
	t.Chdir(dir)
}

func names(jobs []*job) (all []string) {
	for _, j := range jobs {
		all = append(all, j.name)
	}
	return all
}

func TestAChangeReachesTestsThroughImportsModulesProgramsAndFiles(t *testing.T) {
	checkout(t, map[string]string{
		"go.mod":                "module m\ngo 1.26",
		"policy/p.go":           "package policy",
		"policy/a_test.go":      "package policy; func TestA() {}",
		"policy/b_test.go":      "package policy; func TestB() {}",
		"core/c.go":             "package core\nimport (_ \"m/policy\"; _ \"embed\")\n//go:embed page.txt\nvar page string",
		"core/page.txt":         "",
		"core/c_test.go":        "package core; func TestCore() {}",
		"cmd/tessel/main.go":    `package main; import _ "m/core"`,
		"e2e/e_test.go":         "package e2e; func TestProgram() {}",
		"rig/r_test.go":         `package rig_test; import _ "m/policy"; func TestImport() { load("../scenarios/thin/" + name) }`,
		"rig/r.go":              "package rig",
		"above/a_test.go":       `package above; import _ "m/rig"; func TestAbove() { glob("../docs/*.md") }`,
		"nested/go.mod":         "module nested\ngo 1.26\nrequire m v0.0.0\nreplace m => ../",
		"nested/nested_test.go": `package nested; import _ "m/core"; func TestNested() {}`,
	})
	l := &lanes{}
	l.full = l.newVariant("full", "1", "tools")
	check(t, l.addTests(l.full, "."))
	check(t, l.addTests(l.full, "nested"))
	for file, want := range map[string]map[string]int{
		"policy/deleted.go":     {"TestA": 0, "TestB": 0, "TestCore": 1, "TestImport": 1, "TestNested": 2, "TestProgram": 3},
		"policy/a_test.go":      {"TestA": 0, "TestB": 1},
		"policy/testdata/x":     {"TestA": 1, "TestB": 1},
		"core/page.txt":         {"TestCore": 0, "TestNested": 1, "TestProgram": 2},
		"scenarios/thin/x.yaml": {"TestImport": 1},
		"scenarios/x.yaml":      {},
		"docs/lab.md":           {"TestAbove": 1},
		"nested/go.sum":         {"TestNested": 1},
	} {
		r, got := reachOf([]string{file}, l.packages), map[string]int{}
		for _, j := range l.jobs {
			if steps := r.toJob(j); steps < unaffected {
				got[j.test] = steps
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("%s reaches %v, and not %v", file, got, want)
		}
	}
}

func TestTheChangesAreAllThatTheBaseLacks(t *testing.T) {
	needs(t, "sh", "git")
	checkout(t, map[string]string{"moved": "a", "edited": "b", "same": "c", "theirs": "d", ".gitignore": "ignored"})
	_, err := output("sh", "-ec", `
		export GIT_CONFIG_GLOBAL=/dev/null
		commit() { git add -A; git -c user.name=test -c user.email=test@example.com commit -qm test; }
		git init -qb main; commit; git branch work
		echo >theirs; commit
		git checkout -q work; mv moved there; commit
		echo >edited; touch 'néw file' ignored`)
	check(t, err)
	files, err := changedFiles("main")
	if want := []string{"edited", "moved", "there", "néw file"}; err != nil || !slices.Equal(files, want) {
		t.Errorf("they are %q, with error %v", files, err)
	}
}

func TestTheNearestJobsAreChosenWhileTheyFitAndTheRestAreNamed(t *testing.T) {
	r := &reach{tests: map[string]int{"own": 0, "near": 1, "far": 3, "other": unaffected}}
	known := costs{}
	var jobs []*job
	for name, cpu := range map[string]float64{"full/own/A": 50, "full/near/A": 10, "full/near/B": 40, "full/far/A": 9, "full/other/A": 1} {
		jobs, known[name] = append(jobs, &job{name: name, test: "A", dir: strings.Split(name, "/")[1]}), cost{seconds: cpu, cpu: cpu}
	}
	for within, want := range map[time.Duration][]string{
		time.Second:       {"full/own/A"},
		100 * time.Second: {"full/own/A", "full/near/A"},
		0:                 {"full/own/A", "full/near/A", "full/near/B", "full/far/A"},
	} {
		s := known.nearest(r, jobs, within, 1)
		var said strings.Builder
		s.print(&said)
		if !slices.Equal(names(s.taken), want) || strings.Contains(said.String(), "full/far/") != (within > 0) {
			t.Errorf("within %v it takes %q, and says:\n%s", within, names(s.taken), &said)
		}
	}
}

func TestSlowTestsRunUnderTheRaceDetectorWhereThereAreGoroutines(t *testing.T) {
	checkout(t, map[string]string{
		"go.mod":              "module m\ngo 1.26",
		"wire/a_test.go":      "package wire; func TestSerial() { f(O{Workers: 1}) }; func TestStarts() { go f() }; func TestAsks() { f(O{Workers: 3}) }",
		"wire/timed_test.go":  "package wire; func TestTimed() { time." + "After(1) }",
		"wire/sim_test.go":    "package wire; func TestDefault() { run() }; func run() { f(sim.Options{}) }",
		"chain/c.go":          "package chain; func f() { group.Go(g) }",
		"chain/c_test.go":     "package chain; func TestPackageStarts() {}",
		"proof/p_test.go":     "package proof; func (rig) Do() { time.AfterFunc(1, f) }; func TestRigStarts() {}",
		"unknown/new_test.go": "package unknown; func TestOnTheRealClock() {}",
	})
	l := &lanes{}
	l.full = l.newVariant("full", "1", "tools")
	check(t, l.addTests(l.full, "."))
	check(t, l.addTests(l.newVariant("race", testmark.OnlySlow, "race"), "."))
	sampled := slices.DeleteFunc(slices.Clone(l.jobs), func(j *job) bool { return !slices.Contains(j.env, testmark.Variable+"=") })
	if len(l.jobs) != 16 || !slices.Equal(names(sampled), []string{"race/wire/TestSerial"}) {
		t.Errorf("of %q, these leave out what is slow: %q", names(l.jobs), names(sampled))
	}
}

func TestARepeatedJobIsBuiltOnceAndFailsTheRunIfItEverFails(t *testing.T) {
	needs := []*job{{name: "build/x"}}
	all := []*job{{name: "script/a", cores: 1, seconds: 2, needs: needs}, {name: "full/broken", needs: needs}, {name: "full/other"}}
	starts, summary, err := play(t, threeCores, time.Hour, withBuilds(repeated(matching(all, regexp.MustCompile(""), regexp.MustCompile("other")), 3))...)
	if err == nil || !strings.HasSuffix(summary, "\n4 passed, 3 failed, 0 skipped\n") || starts[len(starts)-1] != "script/a 4s [4 5 6]" {
		t.Errorf("%q ran, with error %v and\n%s", starts, err, summary)
	}
}

func TestARunInProgressNamesItsFailures(t *testing.T) {
	_, summary, _ := play(t, threeCores, time.Hour, &job{name: "full/broken"}, &job{name: "full/long", seconds: 60})
	if !strings.Contains(summary, "after 60 s; 1 FAILED: full/broken\n") {
		t.Error(summary)
	}
}
