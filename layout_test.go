// Package tessel_test holds the source tree to docs/architecture.md.
package tessel_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tessel-network/tessel/"

// The diagram leaves out three kinds of box, and says so. Any package may import the
// foundations, which import only each other. Instruments may import anything, and only
// they import each other.
var (
	foundations = []string{"chain", "segment", "proof", "wire", "api", "seal", "util"}
	instruments = []string{"lab", "tessel-lab", "scenarios", "e2e"}
)

// policies run in the simulator too, which replays only if they take time,
// chance and concurrency from machine.Env alone.
var policies = []string{"core", "peers", "relay", "sync", "stages", "freshness"}

var outsideWorld = map[string][]string{
	"time": {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"},
	"rand": {"N", "Int", "IntN", "Int64N", "Uint32", "Uint64", "Uint64N", "Float64", "Shuffle", "Perm", "Read"},
}

// boxOf names a package's box in the diagram: its top folder, or the one below internal or cmd.
func boxOf(pkg string) string {
	folders := strings.Split(pkg, "/")
	if folders[0] == "internal" || folders[0] == "cmd" {
		return folders[1]
	}
	return folders[0]
}

type arrow struct{ from, to string }

var (
	importDiagram = regexp.MustCompile("(?s)%% imports\n(.*?)```")
	arrowLine     = regexp.MustCompile(`(?m)^ *([\w-]+)(?:\[.*\])? --> (.*)$`)
)

// drawnArrows reads the diagram of imports. An arrow from or to "policies" stands for each of them.
func drawnArrows(t *testing.T) (arrows []arrow) {
	page, err := os.ReadFile("docs/architecture.md")
	diagram := importDiagram.FindSubmatch(page)
	if diagram == nil {
		t.Fatal("no diagram of imports:", err)
	}
	for _, line := range arrowLine.FindAllStringSubmatch(string(diagram[1]), -1) {
		for to := range strings.SplitSeq(line[2], " & ") {
			arrows = append(arrows, arrow{line[1], to})
		}
	}
	return arrows
}

func (a arrow) covers(from, to string) bool {
	names := func(end, box string) bool { return end == box || (end == "policies" && slices.Contains(policies, box)) }
	return names(a.from, from) && names(a.to, to)
}

// sources visits every file that is not a test, nor in a module of its own.
func sources(t *testing.T, visit func(name string, file *ast.File)) {
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bench", "testdata", "stagetest", "node_modules", "dist"}, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		if err == nil {
			visit(filepath.ToSlash(name), file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// imports visits every import of one of our packages by another.
func imports(t *testing.T, visit func(file, imported string)) {
	sources(t, func(name string, file *ast.File) {
		for _, spec := range file.Imports {
			if imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); ours {
				visit(name, imported)
			}
		}
	})
}

func TestTheDiagramShowsEveryImportAndNoOther(t *testing.T) {
	arrows := drawnArrows(t)
	used := make([]bool, len(arrows))
	imports(t, func(file, imported string) {
		from, to := boxOf(path.Dir(file)), boxOf(imported)
		if from == to || slices.Contains(instruments, from) || slices.Contains(foundations, to) {
			return
		}
		i := slices.IndexFunc(arrows, func(a arrow) bool { return a.covers(from, to) })
		if i < 0 {
			t.Errorf("%s imports %s, but the diagram has no arrow from %s to %s", file, imported, from, to)
			return
		}
		used[i] = true
	})
	for i, a := range arrows {
		if !used[i] {
			t.Errorf("nothing in %s imports %s, but the diagram has that arrow", a.from, a.to)
		}
	}
}

func TestThePartsOfTheStagesAreImportedOnlyByTheStages(t *testing.T) {
	imports(t, func(file, imported string) {
		const stages = "internal/stages/"
		if strings.HasPrefix(imported, stages) && !strings.HasPrefix(file, stages) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}

func TestTheArchitecturePageNamesEveryInternalPackage(t *testing.T) {
	page, err := os.ReadFile("docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	missing := map[string]bool{}
	sources(t, func(name string, _ *ast.File) {
		dir := path.Dir(name)
		if strings.HasPrefix(dir, "internal/") && !strings.Contains(string(page), path.Base(dir)+"`") && !missing[dir] {
			missing[dir] = true
			t.Errorf("it does not name %s", dir)
		}
	})
}

func TestPoliciesActOnlyThroughTheirEnv(t *testing.T) {
	sources(t, func(name string, file *ast.File) {
		if !slices.Contains(policies, boxOf(path.Dir(name))) {
			return
		}
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if n.Sel.Name == "Go" {
					t.Errorf("%s starts a goroutine through a group", name)
				}
				if pkg, ok := n.X.(*ast.Ident); ok && slices.Contains(outsideWorld[pkg.Name], n.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, pkg.Name, n.Sel.Name)
				}
			}
			return true
		})
	})
}
