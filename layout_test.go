// Package tessel_test holds the source tree to docs/architecture.md.
package tessel_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tessel-network/tessel/"

// layers lists the packages from the bottom up. Each imports only from its own
// line and those before it. A name that ends in a slash covers all below it.
var layers = [][]string{
	{"audit"}, // shares no code with what it audits
	{"chain", "segment", "proof", "wire", "api", "seal"},
	{"internal/machine", "internal/net/", "internal/tokenbucket", "internal/refchain", "internal/batchhash", "internal/durable", "internal/hugepages", "internal/units", "internal/unixsock", "internal/version"},
	{"internal/blockstore", "internal/state", "internal/storage", "internal/p2p", "internal/jsonrpc"},
	policies,
	{"internal/monitor", "internal/feed", "internal/rpc", "internal/devseq", "client", "sequencer"},
	{"node", "internal/seams"},
	{"internal/", "cmd/tessel", "cmd/tessel/", "examples/"},
	{"lab/", "cmd/tessel-lab", "scenarios", "e2e"},
}

// policies run in the simulator too, which replays only if they take time,
// chance and concurrency from machine.Env alone.
var policies = []string{
	"internal/addrbook", "internal/reputation", "internal/peerset", "internal/forkchoice", "internal/stages", "internal/stages/",
	"internal/relay", "internal/fetch", "internal/serve", "internal/core",
}

var outsideWorld = map[string][]string{
	"time": {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"},
	"rand": {"N", "Int", "IntN", "Int64N", "Uint32", "Uint64", "Uint64N", "Float64", "Shuffle", "Perm", "Read"},
}

func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(names []string) bool {
		return covers(names, pkg)
	})
}

func covers(names []string, pkg string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return pkg == name || (strings.HasSuffix(name, "/") && strings.HasPrefix(pkg, name))
	})
}

// sources visits every file that is not a test, nor in a module of its own.
func sources(t *testing.T, visit func(name string, file *ast.File)) {
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bench", "testdata", "node_modules"}, entry.Name()) {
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

func TestPackagesImportOnlyFromBelow(t *testing.T) {
	sources(t, func(name string, file *ast.File) {
		layer := layerOf(path.Dir(name))
		if layer < 0 {
			t.Errorf("%s belongs to no layer", name)
			return
		}
		for _, spec := range file.Imports {
			if imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); ours && layerOf(imported) > layer {
				t.Errorf("%s imports %s, which is above it", name, imported)
			}
		}
	})
}

func TestPoliciesActOnlyThroughTheirEnv(t *testing.T) {
	sources(t, func(name string, file *ast.File) {
		if !covers(policies, path.Dir(name)) {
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
