package serve

import "os"

var dbg = os.Getenv("DBG") != ""
