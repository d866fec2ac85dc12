// Package known shows some of the known issues on the real program.
//
// Each script in testdata is expected to fail. It gets the program and then the second release, and finds each release in a
// variable such as QMESH_58BC3FF. It exits 1 while its bug shows, 0 once it is gone or with CONTROL=1, and 2 if its set-up failed.
package known

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/netnstest"
)

var known = flag.Bool("known", false, "run the scripts, which takes minutes")

const (
	gone, shows = 0, 1
	// tries is more than one, because some of the bugs are races.
	tries = 3
)

func scripts(t *testing.T) []string {
	t.Helper()
	all, err := filepath.Glob("testdata/*/*.[ps][yh]")
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(all, func(name string) bool { return strings.HasPrefix(filepath.Base(name), "lib.") })
}

func TestTheKnownIssuesListEachScript(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(builds.Root(), "docs/reference/known-issues.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts(t) {
		if !strings.Contains(string(page), "(../../e2e/known/"+script+")") {
			t.Errorf("the known issues do not link to %s", script)
		}
	}
}

func TestEachKnownBugStillShows(t *testing.T) {
	if !*known {
		t.Skip("needs -known")
	}
	netnstest.Need(t, "python3", "nft", "keepalived")
	releases, env := map[builds.Release]string{}, append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	for _, r := range builds.Releases {
		releases[r] = r.Build(t, "qmesh")
		env = append(env, "QMESH_"+strings.ToUpper(r.Commit)+"="+releases[r])
	}
	program := netnstest.Build(t, "qmesh/cmd/qmesh")
	for _, script := range scripts(t) {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			out, status := play(t, env, script, program, releases[builds.Second])
			for try := 1; try < tries && status != shows; try++ {
				out, status = play(t, env, script, program, releases[builds.Second])
			}
			switch status {
			case shows:
			case gone:
				t.Errorf("the bug is gone: give it an ordinary test, and delete this script and its known issue\n%s", out)
			default:
				t.Errorf("its set-up failed:\n%s", out)
			}
		})
	}
}

// play runs a script in namespaces of its own.
func play(t *testing.T, env []string, script string, programs ...string) (out []byte, status int) {
	t.Helper()
	script, err := filepath.Abs(script)
	if err != nil {
		t.Fatal(err)
	}
	interpreter := map[string]string{".py": "python3", ".sh": "bash"}[filepath.Ext(script)]
	isolated := []string{"-k", "5", "400", "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", `ip link set lo up; "$@"`, "-"}
	cmd := exec.CommandContext(t.Context(), "timeout", slices.Concat(isolated, []string{interpreter, script}, programs)...)
	cmd.Env = env
	out, err = cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return out, cmd.ProcessState.ExitCode()
}
