package hugepages

import "syscall"

const supported = true

func advise(b []byte) { _ = syscall.Madvise(b, syscall.MADV_HUGEPAGE) } // only a hint
