// Package builds gives tests other programs than this tree's: the releases, and this tree with edits.
package builds

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/internal/proof/edit"
)

// A Release is a commit that users run.
type Release struct {
	Commit string
	// Format is that of the logs which it starts.
	Format uint64
}

// The releases so far.
var (
	First  = Release{"044c252", 1}
	Second = Release{"56a1ef9", 2}
	Third  = Release{"f160537", 3}
	Fourth = Release{"58bc3ff", 3}
	Fifth  = Release{"724c1cf4", 4}
	// Sixth cannot read the latest format, so the tests of a switch use it for a device that is left behind.
	Sixth = Release{"66a9f5b0", 5}
	// Previous is the only release whose daemons and tools must work beside this tree's.
	Previous = Release{"9ee9c0cb", 6}
	// Releases are those whose stored files the tests open.
	Releases = []Release{First, Second, Third, Fourth, Fifth, Sixth, Previous}
)

// started is found as the program starts, since a test may leave its package's folder.
var started, _ = os.Getwd()

// Root returns the top of the repository. It asks for no source file's path, which a build with -trimpath lacks.
func Root() string {
	for dir := started; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	panic(started + " is not in the repository")
}

// Build builds the release's cmd/NAME, alone in a folder. It skips the test in a copy that has no history.
func (r Release) Build(tb testing.TB, name string) (program string) {
	tb.Helper()
	source, program := tb.TempDir(), filepath.Join(tb.TempDir(), name)
	archive := filepath.Join(source, "source.tar")
	if out, err := exec.CommandContext(tb.Context(), "git", "-C", Root(), "archive", "-o", archive, r.Commit).CombinedOutput(); err != nil {
		tb.Skipf("this copy has no commit %s: %s", r.Commit, out)
	}
	run(tb, source, "tar", "xf", archive)
	run(tb, source, "go", "run", "-buildvcs=false", "-trimpath", "-exec", "cp", "./cmd/"+name, program) // unlike `go build`, this caches the linked program
	return program
}

// Program builds a folder of this tree.
func Program(tb testing.TB, folder string) (program string) {
	tb.Helper()
	program = filepath.Join(tb.TempDir(), filepath.Base(folder))
	run(tb, Root(), "go", "run", "-exec", "cp", "./"+folder, program)
	return program
}

// An Edit names its file from internal/.
type Edit = edit.Edit

// Overlay returns a file for the go command's -overlay flag.
func Overlay(tb testing.TB, edits []Edit) string {
	tb.Helper()
	overlay, err := edit.Overlay(tb.TempDir(), filepath.Join(Root(), "internal"), edits)
	check(tb, err)
	return overlay
}

// Edited builds this tree's cmd/NAME with some edits.
func Edited(tb testing.TB, name string, edits []Edit) (program string) {
	tb.Helper()
	program = filepath.Join(tb.TempDir(), name)
	run(tb, Root(), "go", "build", "-buildvcs=false", "-overlay", Overlay(tb, edits), "-o", program, "./cmd/"+name)
	return program
}

// Patch reads edits from lines. One that starts with "-" holds the old text, and one with "+" after it the new,
// both with \n and \t for those characters. Any other starts with the file of the edits below it.
func Patch(lines []string) (edits []Edit) {
	unescape := strings.NewReplacer(`\n`, "\n", `\t`, "\t")
	var e Edit
	for _, line := range lines {
		switch text := unescape.Replace(strings.TrimSpace(line[1:])); line[0] {
		case '-':
			e.Old = text
		case '+':
			e.New = text
			edits = append(edits, e)
		default:
			e.File = strings.Fields(line)[0]
		}
	}
	return edits
}

func run(tb testing.TB, dir, name string, args ...string) {
	tb.Helper()
	cmd := exec.CommandContext(tb.Context(), name, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		tb.Fatalf("%s %v: %v: %s", name, args, err, out)
	}
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}
