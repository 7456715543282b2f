package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// shared is the mode of a file that many directories link to. An FS copies
// such a file before it first writes to it, so that hundreds of nodes can start
// from one history at the cost of one.
const shared fs.FileMode = 0o444

// Share marks the files of a directory that is no longer used, so that Copy
// links to them.
func Share(dir string) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() || info.Size() == 0 { // a lock is empty, and belongs to its inode
			return err
		}
		return os.Chmod(path, shared)
	})
}

// Copy replaces one directory with a copy of another.
func Copy(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return filepath.Walk(from, func(path string, info fs.FileInfo, err error) error {
		switch target := to + path[len(from):]; {
		case err != nil:
			return err
		case info.IsDir():
			return os.MkdirAll(target, 0o755)
		case info.Mode() == shared:
			return os.Link(path, target)
		default:
			return copyFile(target, path)
		}
	})
}

func copyFile(to, from string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}

func unshare(path string) error {
	if info, err := os.Stat(path); err != nil || info.Mode() != shared {
		return err
	}
	if err := copyFile(path+".own", path); err != nil {
		return err
	}
	return os.Rename(path+".own", path)
}

// FlipBytes inverts some bytes, each drawn evenly from all that a directory holds.
func FlipBytes(dir string, count int, rng *rand.Rand) error {
	for range count {
		var chosen string
		var total, offset int64
		err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
				total += info.Size()
				if at := rng.Int64N(total); at < info.Size() {
					chosen, offset = path, at
				}
			}
			return err
		})
		if err != nil || chosen == "" {
			return err
		}
		if err := errors.Join(unshare(chosen), flip(chosen, offset)); err != nil {
			return err
		}
	}
	return nil
}

func flip(path string, offset int64) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	_, err = f.ReadAt(b[:], offset)
	if err == nil {
		_, err = f.WriteAt([]byte{^b[0]}, offset)
	}
	return errors.Join(err, f.Close())
}
