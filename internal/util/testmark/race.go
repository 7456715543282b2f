package testmark

import (
	"runtime/debug"
	"slices"
)

// UnderRaceDetector reports whether the test was built with -race.
func UnderRaceDetector() bool {
	build, _ := debug.ReadBuildInfo() // a test always has it
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
