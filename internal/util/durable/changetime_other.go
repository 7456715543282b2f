//go:build !linux && !darwin

package durable

import "time"

func systemChangeTime(any) time.Time { return time.Time{} }
