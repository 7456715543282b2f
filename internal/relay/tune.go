package relay

import (
	"os"
	"strconv"
	"time"
)

func tf(name string, v float64) float64 {
	if s := os.Getenv("T_" + name); s != "" {
		v, _ = strconv.ParseFloat(s, 64)
	}
	return v
}
func ti(name string, v int) int               { return int(tf(name, float64(v))) }
func td(name string, v float64) time.Duration { return time.Duration(tf(name, v) * 1e6) }
