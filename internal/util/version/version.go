// Package version says which build of Tessel this is.
package version

import (
	"runtime/debug"
	"sync"
)

// release is set by the release script.
var release string

// String is the release or, for any other build, what Go knows of its source.
func String() string {
	if release != "" {
		return release
	}
	return ofSource()
}

var ofSource = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "development"
})
