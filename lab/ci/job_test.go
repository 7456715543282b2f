//go:build linux

package main

import (
	"maps"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

const sampleTests = `package sample

import ("fmt"; "os"; "os/exec"; "testing")

var code int

func TestMain(m *testing.M)              { failed := m.Run(); os.Exit(failed + code) }
func TestPasses(t *testing.T)            {}
func TestFails(t *testing.T)             { t.Run("part", func(t *testing.T) { t.Fail() }) }
func TestSkips(t *testing.T)             { t.Skip() }
func TestExits(t *testing.T)             { os.Exit(0) }
func TestIsFailedByMain(t *testing.T)    { code = 1 }
func TestIgnoresItsChild(t *testing.T)   { exec.Command(os.Args[0], "-test.run=^$", "-test.bench=Race", "-test.benchtime=1x").Run() }
func FuzzFailsOnItsSeed(f *testing.F)    { f.Add(1); f.Fuzz(func(t *testing.T, _ int) { t.Fail() }) }
func Testimony()                         {}
func Example_withoutOutput()             {}

func Example() {
	fmt.Println(1)
	// Output: 2
}

func BenchmarkRace(b *testing.B) {
	n, done := 0, make(chan bool)
	go func() { n++; done <- true }()
	n++
	<-done
}
`

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// needs skips a test on a machine that has only Go.
func needs(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

func TestEveryTestOfAModuleIsFoundAndEveryWayToFailCounts(t *testing.T) {
	testmark.Long(t)
	module := t.TempDir()
	check(t, os.CopyFS(module, fstest.MapFS{"go.mod": {Data: []byte("module sample\ngo 1.26\n")}, "sample/a_test.go": {Data: []byte(sampleTests)}}))
	t.Chdir(module)
	test2json, err := output("go", "tool", "-n", "test2json")
	check(t, err)
	l := &lanes{bin: t.TempDir(), test2json: test2json}
	check(t, l.addTests(l.newVariant("race", "", "race", "-race"), "."))
	m, err := thisMachine(0, 2)
	check(t, err)

	got := map[string]status{}
	run := func(j *job, cpus []int) result { return j.run(t.Context(), cpus, l.bin, *timeout) }
	m.schedule(t.Context(), withBuilds(matching(l.jobs, regexp.MustCompile(""), regexp.MustCompile("^$"))), run, func(r result) {
		t.Log(r.job.name, r.notes, r.output)
		if r.job.test != "" {
			got[r.job.test] = r.status
		}
	})
	want := map[string]status{
		"TestPasses": passed, "TestSkips": skipped, "TestFails": failed, "TestExits": failed,
		"TestIsFailedByMain": failed, "TestIgnoresItsChild": failed, "FuzzFailsOnItsSeed": failed, "Example": failed,
	}
	if !maps.Equal(got, want) {
		t.Errorf("they ended as %v, and not as %v", got, want)
	}
}

func TestAScriptIsJudgedByItsExitCodeAndLeavesNoProcessBehind(t *testing.T) {
	needs(t, "sh", "sleep")
	for script, want := range map[string]status{"true": passed, "echo SKIPPED: no root": skipped, "echo SKIPPED: no root; exit 3": failed} {
		j := &job{realClock: true, command: []string{"sh", "-c", "sleep 600 & echo $!; " + script}}
		r := j.run(t.Context(), nil, t.TempDir(), time.Minute)
		if r.status != want {
			t.Errorf("%q ended as %v, with %q", script, r.status, r.notes)
		}
		child, _, _ := strings.Cut(r.output, "\n")
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			if stat, err := os.ReadFile("/proc/" + child + "/stat"); err != nil || strings.Contains(string(stat), ") Z ") {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("%q left process %s running", script, child)
			}
		}
	}
}
