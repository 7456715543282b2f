package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"unsafe"
)

// A disk is an ext4 file system in a file, mounted at the named directory. It
// can lose power, fail or fill under an unchanged node. It needs Linux and root.
type disk string

// diskBytes is room for any run. The file is sparse, so only what is written counts.
const diskBytes = 12 << 30

func command(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

func (d disk) image() string   { return string(d) + ".img" }
func (d disk) ballast() string { return filepath.Join(string(d), "ballast") }

func (d disk) create() error {
	err := errors.Join(os.Mkdir(string(d), 0o700), os.WriteFile(d.image(), nil, 0o600), os.Truncate(d.image(), diskBytes))
	if err = errors.Join(err, command("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init=1,lazy_journal_init=1", d.image())); err != nil {
		return err
	}
	return d.mount()
}

// mount turns off the kindnesses by which ext4 saves what nobody asked it to.
func (d disk) mount() error {
	return command("mount", "-o", "loop,discard,noinit_itable,noauto_da_alloc,commit=600", d.image(), string(d))
}

func (d disk) unmount() error { return command("umount", string(d)) }

// fail makes every later operation an error, and drops all that is not yet on the device.
func (d disk) fail() error {
	const shutdown, withoutFlushing = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	root, err := os.Open(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	flags := uint32(withoutFlushing)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, root.Fd(), shutdown, uintptr(unsafe.Pointer(&flags))); errno != 0 {
		return fmt.Errorf("shutting down %s: %w", d, errno)
	}
	return nil
}

// fill takes all the free space. Allocating more than there is fails, and keeps what it got.
func (d disk) fill() { _ = command("fallocate", "-l", fmt.Sprint(diskBytes), d.ballast()) }

// repair brings back a disk that has failed or filled, once its node has ended.
func (d disk) repair() error {
	if err := d.unmount(); err != nil {
		return err
	}
	return errors.Join(d.mount(), os.RemoveAll(d.ballast()))
}

func (d disk) sync() error { return command("sync", "-f", string(d)) }
