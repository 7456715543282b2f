package tessel_test

import (
	"go/types"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

var publicPackages = []string{"./api", "./chain", "./client", "./node", "./proof", "./seal", "./segment", "./sequencer", "./sequencer/group", "./sequencer/inbox", "./wire"}

// internalsIn lists the internal types that a user of a type can reach.
func internalsIn(t types.Type, seen map[types.Type]bool) (found []string) {
	if seen[t] {
		return nil
	}
	seen[t] = true
	visit := func(t types.Type) { found = append(found, internalsIn(t, seen)...) }
	visitMethods := func(t types.Type) {
		for method := range types.NewMethodSet(t).Methods() {
			if method.Obj().Exported() {
				visit(method.Type())
			}
		}
	}
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		for arg := range t.TypeArgs().Types() {
			visit(arg)
		}
		pkg := t.Obj().Pkg()
		if pkg == nil || !strings.HasPrefix(pkg.Path(), module) {
			break
		}
		if strings.HasPrefix(pkg.Path(), module+"internal/") {
			return append(found, t.String())
		}
		visit(t.Underlying())
		visitMethods(types.NewPointer(t))
	case *types.Struct:
		for field := range t.Fields() {
			if field.Exported() {
				visit(field.Type())
			} else if field.Embedded() {
				visit(field.Type().Underlying()) // its exported fields are promoted
			}
		}
	case *types.Signature:
		visit(t.Params())
		visit(t.Results())
	case *types.Tuple:
		for v := range t.Variables() {
			visit(v.Type())
		}
	case *types.Interface:
		visitMethods(t)
	case *types.Map:
		visit(t.Key())
		visit(t.Elem())
	case interface{ Elem() types.Type }:
		visit(t.Elem())
	}
	return found
}

func TestPublicPackagesExposeNoInternalTypes(t *testing.T) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedTypes}, publicPackages...)
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatal("loading the public packages:", err)
	}
	for _, pkg := range loaded {
		for _, name := range pkg.Types.Scope().Names() {
			object := pkg.Types.Scope().Lookup(name)
			if !object.Exported() {
				continue
			}
			if found := internalsIn(object.Type(), map[types.Type]bool{}); len(found) > 0 {
				t.Errorf("%s.%s exposes %s", pkg.Name, name, strings.Join(found, ", "))
			}
		}
	}
}

func TestEveryPublicPackageHasAnExampleThatRuns(t *testing.T) {
	for _, dir := range publicPackages {
		if len(matches(t, filepath.Join(dir, "example_test.go"), exampleOutput)) == 0 {
			t.Errorf("%s has no example with an output", dir)
		}
	}
}

var exampleOutput = regexp.MustCompile(`// (Output):`)
