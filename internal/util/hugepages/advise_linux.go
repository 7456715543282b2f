package hugepages

import "syscall"

const supported = true

func advise(b []byte) { _ = syscall.Madvise(b, syscall.MADV_HUGEPAGE) } // only a hint

func release(b []byte) { _ = syscall.Madvise(b, syscall.MADV_DONTNEED) } // likewise, as it is all zeros
