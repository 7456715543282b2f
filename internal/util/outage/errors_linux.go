package outage

import "syscall"

// deviceErrors are what the block layer says, in place of EIO, to those who bypass the page cache, and
// what a file system says of its own damaged records.
var deviceErrors = []error{
	syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.ENOLINK, syscall.EBADE, syscall.ETIMEDOUT, syscall.ENODEV,
	syscall.EBADMSG, syscall.EUCLEAN,
}
