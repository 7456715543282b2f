package durable

import (
	"syscall"
	"time"
)

func systemChangeTime(sys any) time.Time {
	if stat, ok := sys.(*syscall.Stat_t); ok {
		return time.Unix(stat.Ctim.Unix())
	}
	return time.Time{}
}
