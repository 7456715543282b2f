//go:build linux

package main

import (
	"fmt"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// A testPackage is a folder, relative to its module, with what `go test` runs in it.
type testPackage struct {
	dir   string
	tests []test
}

type test struct {
	name  string
	timed bool // its file measures or limits real time
}

var timing = regexp.MustCompile(`\b(time\.(Since|After)|context\.WithTimeout)\(`)

// findTests reads the names from the source, so that only the packages of chosen tests need building.
func findTests(module, tags string) (packages []testPackage, err error) {
	const format = `.{{slice .Dir (len .Module.Dir)}} {{join .TestGoFiles " "}} {{join .XTestGoFiles " "}}`
	listing, err := output("go", "list", "-C", module, "-e", "-tags", tags, "-f", format, "./...")
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(listing) {
		words := strings.Fields(line)
		p := testPackage{dir: words[0]}
		for _, name := range words[1:] {
			tests, err := testsIn(filepath.Join(module, p.dir, name))
			if err != nil {
				return nil, err
			}
			p.tests = append(p.tests, tests...)
		}
		packages = append(packages, p)
	}
	return packages, nil
}

var testName = regexp.MustCompile(`^(Test|Fuzz)($|\P{Ll})`)

func testsIn(name string) (tests []test, err error) {
	source, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ParseComments)
	if err != nil {
		return nil, err
	}
	timed := timing.Match(source)
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && f.Recv == nil && f.Name.Name != "TestMain" && testName.MatchString(f.Name.Name) {
			tests = append(tests, test{f.Name.Name, timed})
		}
	}
	for _, example := range doc.Examples(file) {
		if example.Output != "" || example.EmptyOutput {
			tests = append(tests, test{"Example" + example.Name, timed})
		}
	}
	return tests, nil
}

// findModules returns the folders that have a go.mod, which ./... does not enter.
func findModules() (modules []string, err error) {
	files, err := output("git", "ls-files", "go.mod", "*/go.mod")
	for file := range strings.FieldsSeq(files) {
		modules = append(modules, filepath.Dir(file))
	}
	return modules, err
}

func output(words ...string) (string, error) {
	command := exec.Command(words[0], words[1:]...)
	command.Stderr = os.Stderr
	text, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", command, err)
	}
	return strings.TrimSpace(string(text)), nil
}
