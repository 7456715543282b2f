package durable

import (
	"syscall"
	"time"
)

func systemChangeTime(sys any) time.Time {
	if stat, ok := sys.(*syscall.Stat_t); ok {
		return time.Unix(stat.Ctimespec.Unix())
	}
	return time.Time{}
}
