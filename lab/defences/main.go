// Defences checks that each defence has a test that fails without it.
//
// For each entry of defences.yaml it builds the tests with the defence taken
// out, through an overlay that leaves the files alone, and expects a failure.
// Run it from the root of the repository:
//
//	go run ./lab/defences [-only PATTERN]
//
// It prints the table in docs/threat-model.md.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"gopkg.in/yaml.v3"
)

const list = "lab/defences/defences.yaml"

// defence says how to take one rule out. Its text must occur once in the file.
type defence struct {
	Name    string
	File    string
	Never   string // a condition that is made false,
	Always  string // or one that is made true,
	Old     string // or any text, which becomes New
	New     string
	Package string // of the test; by default the file's
	Test    string // if empty, all of the package's are tried, to find one
}

func (d *defence) testedIn() string { return cmp.Or(d.Package, path.Dir(d.File)) }

// without returns the file's text with the defence taken out.
func (d *defence) without() (string, error) {
	old, replacement := d.Old, d.New
	if d.Never != "" {
		old, replacement = d.Never, "(false && ("+d.Never+"))"
	} else if d.Always != "" {
		old, replacement = d.Always, "(true || ("+d.Always+"))"
	}
	text, err := os.ReadFile(d.File)
	if n := strings.Count(string(text), old); err == nil && n != 1 {
		err = fmt.Errorf("%s has %q %d times", d.File, old, n)
	}
	return strings.Replace(string(text), old, replacement, 1), err
}

var failure = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// check returns the tests that failed without the defence.
func (d *defence) check(scratch string) ([]string, error) {
	text, err := d.without()
	if err != nil {
		return nil, err
	}
	test := []string{"test", "-vet=off", "-timeout=5m", "-run", "^" + d.Test, "./" + d.testedIn()}
	if out, err := exec.Command("go", test...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("the test fails even with it:\n%.600s", out)
	}
	changed, overlay := filepath.Join(scratch, "changed.go"), filepath.Join(scratch, "overlay.json")
	replace, _ := json.Marshal(map[string]map[string]string{"Replace": {d.File: changed}})
	if err := errors.Join(os.WriteFile(changed, []byte(text), 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		return nil, err
	}
	out, err := exec.Command("go", slices.Insert(test, 1, "-overlay", overlay)...).CombinedOutput()
	if err == nil {
		return nil, errors.New("no test fails without it")
	}
	var failed []string
	for _, match := range failure.FindAllSubmatch(out, -1) {
		failed = append(failed, string(match[1]))
	}
	if len(failed) == 0 {
		return nil, fmt.Errorf("the tests did not run to a verdict:\n%.600s", out)
	}
	return failed, nil
}

func load() (all []defence, err error) {
	listed, err := os.ReadFile(list)
	if err == nil {
		err = yaml.Unmarshal(listed, &all)
	}
	for i := 1; i < len(all); i++ {
		all[i].File = cmp.Or(all[i].File, all[i-1].File)
	}
	return all, err
}

func run(only string) error {
	all, err := load()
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
		if !pattern.MatchString(d.File + " " + d.Name + " " + d.Test) {
			continue
		}
		if failed, err := d.check(scratch); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", d.Name, err))
			fmt.Printf("| %s | **not seen to fail** |\n", d.Name)
		} else {
			fmt.Printf("| %s | %s: `%s` |\n", d.Name, path.Base(d.testedIn()), strings.Join(failed, "`, `"))
		}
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
