package store

import (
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
	if text, _ := os.ReadFile(name); !os.SameFile(before, after) || string(text) != string(id.encode()) {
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
