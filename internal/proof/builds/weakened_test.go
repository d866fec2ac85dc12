package builds

import (
	"flag"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
)

var weaken = flag.Bool("weaken", false, "have TestWeakenedChecks build and test each weakened product, which takes minutes")

// TestWeakenedChecks shows that a test fails for each security check that is taken out.
// Without -weaken it checks only that the patches still fit the source.
func TestWeakenedChecks(t *testing.T) {
	archive, err := txtar.ParseFile("testdata/checks.txtar")
	check(t, err)
	failure := regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	for _, file := range archive.Files {
		t.Run(file.Name, func(t *testing.T) {
			t.Parallel()
			lines := strings.Split(strings.TrimSpace(string(file.Data)), "\n")
			overlay := Overlay(t, Patch(lines))
			if !*weaken {
				return
			}
			words := append(strings.Fields(lines[0]), "", "")
			pkg, tests := words[2], words[1]
			if pkg == "" {
				pkg = path.Dir(words[0])
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-failfast", "-overlay", overlay, "-run", tests, "../../"+pkg).CombinedOutput()
			caught := failure.FindSubmatch(out)
			if caught == nil {
				t.Fatalf("no test of %s failed\n%.600s", pkg, out)
			}
			t.Logf("caught by %s in %s", caught[1], pkg)
		})
	}
}
