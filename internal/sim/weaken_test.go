package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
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
			lines := strings.Split(strings.TrimSpace(string(file.Data)), "\n")
			overlay := patch(t, lines)
			if !*weaken {
				return
			}
			run := func(args ...string) []byte {
				args = append([]string{"test", "-vet=off", "-timeout=0", "-overlay", overlay, "."}, args...)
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
			out := run("-run", "TestSeeds", "-seeds", *seedRange, "-failures", "1", "-broken", promises, "-only", scenarios)
			caught := regexp.MustCompile(`seed (\d+): .*`).FindSubmatch(out)
			if caught == nil {
				t.Fatalf("seeds %s broke none of: %s\n%.600s", *seedRange, promises, out)
			}
			t.Logf("%s", caught[0])
			if r := Run(must(strconv.ParseUint(string(caught[1]), 10, 64)), nil); r.Failure != nil {
				t.Errorf("that seed fails with the rule in force too: %v", r.Failure)
			}
		})
	}
}

// patch returns the name of an overlay with some edits.
func patch(t *testing.T, lines []string) string {
	dir, sources := t.TempDir(), map[string]string{}
	unescape := strings.NewReplacer(`\n`, "\n", `\t`, "\t")
	var path, old string
	for _, line := range lines {
		switch text := unescape.Replace(strings.TrimSpace(line[1:])); line[0] {
		case '-':
			old = text
		case '+':
			if n := strings.Count(sources[path], old); n != 1 {
				t.Fatalf("%s holds %q %d times; bring testdata/weakened.txtar up to date", path, old, n)
			}
			sources[path] = strings.Replace(sources[path], old, text, 1)
		default:
			path = must(filepath.Abs(filepath.Join("..", strings.Fields(line)[0])))
			sources[path] = string(must(os.ReadFile(path)))
		}
	}
	write := func(data []byte) string {
		f := must(os.CreateTemp(dir, ""))
		defer f.Close()
		must(f.Write(data))
		return f.Name()
	}
	for path, source := range sources {
		sources[path] = write([]byte(source))
	}
	return write(must(json.Marshal(struct{ Replace map[string]string }{sources})))
}
