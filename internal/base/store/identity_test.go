package store

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// A service hides the identity with a mount on it, which the kernel drops when the file is replaced.
func TestAnIdentityStaysTheSameFile(t *testing.T) {
	dir, id := t.TempDir(), NewIdentity("gateway", nil)
	check(t, id.Create(dir))
	name := filepath.Join(dir, IdentityFile)
	held, err := os.Open(name) // so that its inode is not reused
	check(t, err)
	defer held.Close()
	check(t, os.Chmod(name, 0o400))
	check(t, id.Reinvite(dir, Invitation{Position: 7}))
	before, _ := held.Stat()
	after, _ := os.Stat(name)
	if after.Mode()&0o200 == 0 {
		t.Error("it is still read-only, so only root could have written it")
	}
	if text, _ := os.ReadFile(name); !os.SameFile(before, after) || !bytes.Equal(bytes.TrimSpace(text), bytes.TrimSpace(id.encode())) {
		t.Error("the file was replaced, or does not hold just the new identity")
	}
}

// A dyingFile takes a number of bytes, and nothing after them.
type dyingFile struct {
	data []byte
	left int
}

func (f *dyingFile) WriteAt(p []byte, at int64) (int, error) {
	n := min(len(p), f.left)
	if text := len(bytes.TrimRight(p, " \n")); n > text+1 { // its second place stands for the rest of the padding
		n, f.left = len(p), f.left+len(p)-text-2
	}
	f.data = append(f.data, make([]byte, max(int(at)+n-len(f.data), 0))...)
	f.left -= copy(f.data[at:], p[:n])
	return n, f.Sync()
}

func (f *dyingFile) Truncate(size int64) error { f.data = f.data[:size]; return nil }

func (f *dyingFile) Sync() error {
	if f.left == 0 {
		return os.ErrClosed
	}
	return nil
}

func TestCrashesWhileAnIdentityIsRewrittenLeaveAWholeOne(t *testing.T) {
	short := NewIdentity("gateway", nil)
	long, longer := short, short
	long.Endpoints, longer.Endpoints = []string{strings.Repeat("a", 40)}, []string{strings.Repeat("b", 400)}
	// crash returns the identity that is left, and whether the rewrite finished.
	crash := func(f *dyingFile, was, next Identity) (Identity, bool) {
		finished := rewriteLine(f, len(f.data), next.encode()) == nil
		got, ok := parseIdentity(string(f.data))
		if !ok || !reflect.DeepEqual(got, next) && (finished || !reflect.DeepEqual(got, was)) {
			t.Fatalf("finished is %t, and the file holds %q", finished, f.data)
		}
		return got, finished
	}
	for _, next := range []Identity{short, longer} {
		for first, finished := 0, false; !finished; first++ {
			f := &dyingFile{data: long.encode(), left: first}
			var left Identity
			left, finished = crash(f, long, next)
			for second, again := first%23, false; !again; second += 23 {
				_, again = crash(&dyingFile{data: []byte(string(f.data)), left: second}, left, long)
			}
		}
	}
}

// A tearingFile loses power at one write or truncation, which destroys every page that it touches.
type tearingFile struct {
	data []byte
	left int
}

func (f *tearingFile) touch(from, to int64) {
	if f.left--; f.left == 0 {
		clear(f.data[from/page*page : min(wholePages(to), int64(len(f.data)))])
	}
}

func (f *tearingFile) WriteAt(p []byte, at int64) (int, error) {
	f.data = append(f.data, make([]byte, max(int(at)+len(p)-len(f.data), 0))...)
	copy(f.data[at:], p)
	f.touch(at, at+int64(len(p)))
	return len(p), nil
}

func (f *tearingFile) Truncate(size int64) error {
	f.data = f.data[:size]
	f.touch(size, size)
	return nil
}

func (f *tearingFile) Sync() error {
	if f.left == 0 {
		return os.ErrClosed
	}
	return nil
}

func TestATornPageWhileAnIdentityIsRewrittenLosesNoKey(t *testing.T) {
	was := NewIdentity("standby", nil)
	for _, seeds := range []int{1, 200} {
		next := was
		next.FormerSeeds = make([][32]byte, seeds)
		for cuts := range 16 {
			f := &tearingFile{data: was.encode()}
			for _, f.left = range []int{1 + cuts/4, 1 + cuts%4} {
				_ = rewriteLine(f, len(f.data), next.encode())
				if got, _ := parseIdentity(string(f.data)); got.Seed != was.Seed {
					t.Fatalf("the key is lost to cuts at steps %d and %d", 1+cuts/4, 1+cuts%4)
				}
			}
		}
	}
}
