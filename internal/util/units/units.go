// Package units writes quantities for people to read.
package units

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Bytes writes a size with three or so digits.
func Bytes[N ~int | ~int64 | ~uint64 | ~float64](n N) string {
	size, unit := float64(n), 0
	for ; size >= 999.5 && unit < 4; unit++ {
		size /= 1000
	}
	return fmt.Sprintf("%.3g %s", size, [...]string{"B", "kB", "MB", "GB", "TB"}[unit])
}

// Count writes a number with its thousands set apart.
func Count[N ~int | ~uint64](n N) string {
	s := strconv.FormatUint(uint64(n), 10)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}

// Rate writes so many a second.
func Rate(perSecond float64) string {
	if perSecond < 9.95 {
		return fmt.Sprintf("%.1f/s", perSecond)
	}
	return Count(uint64(perSecond+0.5)) + "/s"
}

// Duration writes a time in at most two units.
func Duration(d time.Duration) string {
	if d < 0 {
		return "-" + Duration(-d)
	}
	switch seconds := int64(d.Round(time.Second).Seconds()); {
	case d < time.Millisecond:
		return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
	case d < time.Second:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	case d < 9950*time.Millisecond:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case seconds < 120:
		return fmt.Sprintf("%d s", seconds)
	case seconds < 3600:
		return fmt.Sprintf("%d min %d s", seconds/60, seconds%60)
	case seconds < 48*3600:
		return fmt.Sprintf("%d h %d min", seconds/3600, seconds%3600/60)
	default:
		return fmt.Sprintf("%d days", seconds/86400)
	}
}

// Ms is Duration for milliseconds.
func Ms[N ~int64 | ~uint64 | ~float64](ms N) string {
	return Duration(time.Duration(float64(ms) * float64(time.Millisecond)))
}

// Left writes an estimate in milliseconds, without digits that would only flicker.
// From 10 s up, that moves it by a twentieth at most.
func Left(ms uint64) string {
	switch d := time.Duration(ms) * time.Millisecond; {
	case d < 100*time.Second:
		return fmt.Sprintf("%.0f s", max(d.Seconds(), 1))
	case d < 10*time.Minute:
		return strings.TrimSuffix(Duration(d.Round(10*time.Second)), " 0 s")
	case d < 100*time.Minute:
		return fmt.Sprintf("%.0f min", d.Minutes())
	default:
		return strings.TrimSuffix(Duration(d.Round(10*time.Minute)), " 0 min")
	}
}
