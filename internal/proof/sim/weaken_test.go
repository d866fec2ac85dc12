package sim

import (
	"cmp"
	"flag"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"qmesh/internal/core/roster"
	"qmesh/internal/proof/builds"
)

var weaken = flag.Bool("weaken", false, "have TestWeakened build and run each weakened product, which takes minutes")

// TestWeakened shows that the simulator can fail. It patches one rule at a time
// through the compiler's overlay, so the product needs no switch for it. Without
// -weaken it checks only that the patches still fit the source.
func TestWeakened(t *testing.T) {
	archive, err := txtar.ParseFile("testdata/weakened.txtar")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range archive.Files {
		t.Run(file.Name, func(t *testing.T) {
			t.Parallel()
			lines := strings.Split(strings.TrimSpace(string(file.Data)), "\n")
			overlay := builds.Overlay(t, builds.Patch(lines))
			if !*weaken {
				return
			}
			format := cmp.Or(*format, roster.LatestFormat)
			run := func(args ...string) []byte {
				args = append([]string{"test", "-vet=off", "-timeout=0", "-overlay", overlay, ".", "-format", strconv.FormatUint(format, 10)}, args...)
				out, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
				return out
			}
			words := append(strings.Fields(lines[0]), "")
			promises, scenarios := words[1], words[2]
			if promises == "script" {
				out := run("-run", "TestCounterexamples/^"+scenarios+"$")
				caught := regexp.MustCompile(`counterexample_test.go:\d+: (.*)`).FindSubmatch(out)
				if caught == nil {
					t.Fatalf("%s still passes\n%.600s", scenarios, out)
				}
				t.Logf("script %s: %s", scenarios, caught[1])
				return
			}
			if scenarios == "restores" {
				out := run("-run", "TestRestores", "-restores", "1000", "-failures", "1")
				caught := regexp.MustCompile(`seed (\d+): (` + strings.ReplaceAll(promises, ",", "|") + `) .*`).FindSubmatch(out)
				if caught == nil {
					t.Fatalf("no storm of restores broke any of: %s\n%.600s", promises, out)
				}
				t.Logf("%s", caught[0])
				if r := runRestores(must(strconv.ParseUint(string(caught[1]), 10, 64)), nil); r.Failure != nil {
					t.Errorf("that seed fails with the rule in force too: %v", r.Failure)
				}
				return
			}
			out := run("-run", "TestSeeds", "-seeds", *seedRange, "-failures", "1", "-broken", promises, "-only", scenarios)
			caught := regexp.MustCompile(`seed (\d+): .*`).FindSubmatch(out)
			if caught == nil {
				t.Fatalf("seeds %s broke none of: %s\n%.600s", *seedRange, promises, out)
			}
			t.Logf("%s", caught[0])
			if r := runIn(format, must(strconv.ParseUint(string(caught[1]), 10, 64))); r.Failure != nil {
				t.Errorf("that seed fails with the rule in force too: %v", r.Failure)
			}
		})
	}
}
