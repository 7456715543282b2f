package tessel_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

//go:generate go run ./lab/buglists

var (
	openBug = regexp.MustCompile(`(?m)\A# (B\d+)\..*\n+\*\*(?:Partly o|O)pen\.\*\*`)
	bugName = regexp.MustCompile(`"(B\d+)"`)
)

// markedBugs lists the bugs that the files with an expected failure name.
func markedBugs(t *testing.T) (bugs []string) {
	for _, name := range markedFiles(t) {
		bugs = append(bugs, matches(t, name, bugName)...)
	}
	return bugs
}

func markedFiles(t *testing.T) (names []string) {
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "node_modules", "dist"}, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := os.ReadFile(name)
		if strings.Contains(string(text), "\ttestmark.Known") || strings.Contains(string(text), "{bug: \"") { // lab/steady marks its cases from tables
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

// A test that has failed by itself looks to CI like one that has failed only for its marked subtest (B1802).
func TestChecksBesideAMarkedSubtestAreSubtestsToo(t *testing.T) {
	for _, name := range markedFiles(t) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		checks, marksBelow := map[ast.Node]bool{}, map[ast.Node]bool{}
		ast.PreorderStack(file, nil, func(n ast.Node, stack []ast.Node) bool {
			call, isCall := n.(*ast.CallExpr)
			within := slices.DeleteFunc(slices.Clone(stack), func(n ast.Node) bool {
				_, named := n.(*ast.FuncDecl)
				_, literal := n.(*ast.FuncLit)
				return !named && !literal
			})
			if !isCall || len(within) == 0 {
				return true
			}
			switch last := len(within) - 1; types.ExprString(call.Fun) {
			case "t.Error", "t.Errorf", "t.Fail":
				checks[within[last]] = true
			case "testmark.KnownBug", "testmark.KnownRace":
				for _, outer := range within[:last] {
					marksBelow[outer] = true
				}
			}
			return true
		})
		for function := range checks {
			if marksBelow[function] {
				t.Errorf("%s has a check whose failure a marked subtest would hide; give it a subtest of its own", name)
			}
		}
	}
}

func set(bugs []string) []string { return slices.Compact(slices.Sorted(slices.Values(bugs))) }

func TestTheJournalAndTheExpectedFailuresNameTheSameOpenBugs(t *testing.T) {
	pages, _ := filepath.Glob("journal/bugs/B*.md") // a valid pattern
	var open []string
	for _, page := range pages {
		open = append(open, matches(t, page, openBug)...)
	}
	if marked := markedBugs(t); !slices.Equal(set(marked), set(open)) {
		t.Errorf("the expected failures name %v, but the journal's pages have %v as open", set(marked), set(open))
	}
}

func TestTheJournalsIndexListsEveryPage(t *testing.T) {
	index, err := os.ReadFile("journal/README.md")
	if err != nil {
		t.Fatal(err)
	}
	pages, _ := filepath.Glob("journal/*.md") // a valid pattern
	for _, page := range pages {
		if name := filepath.Base(page); name != "README.md" && !strings.Contains(string(index), "("+name+")") {
			t.Errorf("journal/README.md lacks %s", name)
		}
	}
}
