// Defences checks that each defence has a test that fails without it.
//
// A defence is marked where it stands, by a comment that begins with "Defence:" and
// gives its name. The entry of that name in defences.yaml says how to take it out. This
// program builds the tests without it, through an overlay that leaves the files alone,
// and expects a failure. Run it from the root of the repository:
//
//	go run ./lab/defences [-only PATTERN]
//
// It prints a table of the defences and their tests.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"gopkg.in/yaml.v3"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

const list = "lab/defences/defences.yaml"

// defence says how to take one rule out. Its code must begin on the line below its comment.
type defence struct {
	Name   string
	Never  string // a condition that is made false,
	Always string // or one that is made true,
	Old    string // or any code, which becomes New
	New    string
	Test   string // if empty, all of the package's are tried, to find one
}

// mutant is a file with one defence taken out.
type mutant struct {
	file, source string
	testedIn     string // a directory
}

func (d *defence) mutant(x *index) (mutant, error) {
	sites := x.sites[strings.ToLower(d.Name)]
	if len(sites) != 1 {
		return mutant{}, fmt.Errorf("%d comments name it", len(sites))
	}
	at, pattern := sites[0], words(cmp.Or(d.Never, d.Always, d.Old))
	code, err := at.find(pattern)
	if err != nil {
		return mutant{}, err
	}
	start, end := code[0].offset, code[len(code)-1].end()
	replacement := renamed(d.New, pattern, code)
	if d.Never != "" {
		replacement = "(false && (" + at.source[start:end] + "))"
	} else if d.Always != "" {
		replacement = "(true || (" + at.source[start:end] + "))"
	}
	m := mutant{at.file, at.source[:start] + replacement + at.source[end:], filepath.Dir(at.file)}
	switch dirs := x.tests[d.Test]; {
	case d.Test == "" || slices.Contains(dirs, m.testedIn):
	case len(dirs) == 1:
		m.testedIn = dirs[0]
	default:
		return m, fmt.Errorf("%d packages have a %s", len(dirs), d.Test)
	}
	return m, nil
}

// failures runs the tests whose names begin so, the long ones too, and returns those that
// failed. One that shows an open bug fails anyway, and does not count.
func (m mutant) failures(tests string, flags ...string) (failed []string, err error) {
	command := exec.Command("go", slices.Concat([]string{"test", "-json", "-vet=off", "-timeout=10m", "-run", "^" + tests}, flags, []string{"./" + m.testedIn})...)
	command.Env = append(os.Environ(), testmark.Variable+"=1")
	out, err := command.CombinedOutput()
	var output strings.Builder
	showsBug, judged := map[string]bool{}, err == nil
	for line := range bytes.Lines(out) {
		var event struct{ Action, Test, Output string }
		if json.Unmarshal(line, &event) != nil {
			event.Output = string(line)
		}
		output.WriteString(event.Output)
		test, _, _ := strings.Cut(event.Test, "/")
		if strings.Contains(event.Output, testmark.MustFail) || strings.Contains(event.Output, testmark.MayFail) {
			showsBug[test] = true
		}
		if event.Action == "fail" && test != "" && event.Test == test {
			judged = true
			if !showsBug[test] {
				failed = append(failed, test)
			}
		}
	}
	if !judged {
		return nil, fmt.Errorf("the tests did not run to a verdict:\n%.600s", output.String())
	}
	return failed, nil
}

// check returns those of the tests whose names begin so that failed without the defence.
func (m mutant) check(tests, scratch string) ([]string, error) {
	failed, err := m.failures(tests)
	if err != nil {
		return nil, err
	}
	if len(failed) > 0 {
		return nil, fmt.Errorf("%s fails even with it", failed[0])
	}
	changed, overlay := filepath.Join(scratch, "changed.go"), filepath.Join(scratch, "overlay.json")
	replace, _ := json.Marshal(map[string]map[string]string{"Replace": {m.file: changed}})
	if err := errors.Join(os.WriteFile(changed, []byte(m.source), 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		return nil, err
	}
	failed, err = m.failures(tests, "-overlay", overlay)
	if err == nil && len(failed) == 0 {
		err = errors.New("no test fails without it")
	}
	return failed, err
}

func load() (all []defence, x *index, err error) {
	listed, err := os.ReadFile(list)
	if err != nil {
		return nil, nil, err
	}
	x, err = readIndex()
	err = errors.Join(err, yaml.Unmarshal(listed, &all))
	return all, x, err
}

func run(only string) error {
	all, x, err := load()
	if err != nil {
		return err
	}
	pattern, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "defences")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	fmt.Println("| Defence | Fails without it |\n|---|---|")
	var errs []error
	for _, d := range all {
		m, err := d.mutant(x)
		if !pattern.MatchString(m.file + " " + d.Name + " " + d.Test) {
			continue
		}
		var failed []string
		if err == nil {
			failed, err = m.check(d.Test, scratch)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", d.Name, err))
			fmt.Printf("| %s | **not seen to fail** |\n", d.Name)
			continue
		}
		fmt.Printf("| %s | %s: `%s` |\n", d.Name, filepath.Base(m.testedIn), strings.Join(failed, "`, `"))
	}
	return errors.Join(errs...)
}

func main() {
	only := flag.String("only", "", "check only the defences whose file, name or test matches this")
	flag.Parse()
	if err := run(*only); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
