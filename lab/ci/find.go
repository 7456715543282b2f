//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A goPackage is what `go list` says of a folder, and what its source shows.
type goPackage struct {
	Dir, ImportPath                    string
	Module                             struct{ Dir string }
	Imports, TestImports, XTestImports []string
	GoFiles, TestGoFiles, XTestGoFiles []string
	EmbedFiles                         []string

	module, dir string // from the root of the checkout
	tests       []test
	paths       []string // the beginnings of the paths outside dir that its source names
	concurrent  bool     // it starts a goroutine elsewhere than in the body of a test
}

type test struct {
	name, file string
	timed      bool // its file measures or limits real time
	concurrent bool // its body starts a goroutine, or its file may leave the simulator to start some
}

var timing = regexp.MustCompile(`\b(time\.(Since|After)|context\.WithTimeout)\(`)

// defaultWorkers matches options that let the simulator or a store take a worker for each core.
var defaultWorkers = regexp.MustCompile(`\bOptions\{\}`)

// findPackages reads the tests' names from the source, so that only the packages of chosen tests need building.
func findPackages(module, tags string) (packages []*goPackage, err error) {
	const fields = "Dir,ImportPath,Module,Imports,TestImports,XTestImports,GoFiles,TestGoFiles,XTestGoFiles,EmbedFiles"
	listing, err := output("go", "list", "-C", module, "-e", "-tags", tags, "-json="+fields, "./...")
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(strings.NewReader(listing)); decoder.More(); {
		p := &goPackage{module: module}
		if err := decoder.Decode(p); err != nil {
			return nil, err
		}
		p.dir = path.Join(module, strings.TrimPrefix(p.Dir, p.Module.Dir))
		for _, name := range slices.Concat(p.GoFiles, p.TestGoFiles, p.XTestGoFiles) {
			if err := p.read(path.Join(p.dir, name)); err != nil {
				return nil, err
			}
		}
		packages = append(packages, p)
	}
	return packages, nil
}

var (
	testName = regexp.MustCompile(`^(Test|Fuzz)($|\P{Ll})`)
	// outsidePath matches a string that leaves its folder, up to any wildcard or verb.
	outsidePath = regexp.MustCompile("[\"`](\\.\\.(/[^\"`*%\\s]*)?)[\"`*%]")
)

func (p *goPackage) read(name string) error {
	source, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	for _, match := range outsidePath.FindAllSubmatch(source, -1) {
		p.paths = append(p.paths, path.Join(p.dir, string(match[1])))
	}
	timed, hasTests := timing.Match(source), isTestFile(name)
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && hasTests && f.Recv == nil && f.Name.Name != "TestMain" && testName.MatchString(f.Name.Name) {
			p.tests = append(p.tests, test{f.Name.Name, name, timed, startsGoroutine(f) || defaultWorkers.Match(source)})
		} else if startsGoroutine(declaration) {
			p.concurrent = true
		}
	}
	for _, example := range doc.Examples(file) {
		if hasTests && (example.Output != "" || example.EmptyOutput) {
			p.tests = append(p.tests, test{"Example" + example.Name, name, timed, false})
		}
	}
	return nil
}

func isTestFile(name string) bool { return strings.HasSuffix(name, "_test.go") }

// startsGoroutine looks for a go statement, for the methods by which groups, timers and contexts make one,
// and for an option that asks the simulator or a store for several workers.
func startsGoroutine(code ast.Node) bool {
	for node := range ast.Preorder(code) {
		switch node := node.(type) {
		case *ast.GoStmt:
			return true
		case *ast.KeyValueExpr:
			if types.ExprString(node.Key) == "Workers" && types.ExprString(node.Value) != "1" {
				return true
			}
		case *ast.SelectorExpr:
			if slices.Contains([]string{"Go", "TryGo", "AfterFunc"}, node.Sel.Name) {
				return true
			}
		}
	}
	return false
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
