// Package known shows some of the README's known issues on the real program.
//
// Each script here is expected to fail. It gets the program and then the second release, with which to start a log
// in format 2. It runs in namespaces of its own, and exits 1 while its bug shows, 0 once it is gone, and 2 if its set-up failed.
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

var known = flag.Bool("known", false, "run the scripts, which takes a minute")

func scripts(t *testing.T) []string {
	t.Helper()
	all, err := filepath.Glob("*.[ps][yh]")
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(all, func(name string) bool { return strings.HasPrefix(name, "lib") })
}

func TestTheReadmeListsEachScript(t *testing.T) {
	readme, err := os.ReadFile(filepath.Join(builds.Root(), "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts(t) {
		if !strings.Contains(string(readme), "(e2e/known/"+script+")") {
			t.Errorf("the known issues do not link to %s", script)
		}
	}
}

func TestEachKnownBugStillShows(t *testing.T) {
	if !*known {
		t.Skip("needs -known")
	}
	netnstest.Need(t, "python3", "nft", "chromium")
	program, second := netnstest.Build(t, "qmesh/cmd/qmesh"), builds.Second.Build(t, "qmesh")
	signer := exec.CommandContext(t.Context(), "packaging/signer.sh", filepath.Join(filepath.Dir(program), "qmesh-signer"))
	signer.Dir = builds.Root()
	if out, err := signer.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, script := range scripts(t) {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			switch out, status := play(t, script, program, second); status {
			case 0:
				t.Errorf("the bug is gone: give it an ordinary test, and delete this script and its known issue\n%s", out)
			case 1:
			default:
				t.Errorf("its set-up failed:\n%s", out)
			}
		})
	}
}

func play(t *testing.T, script string, programs ...string) (out []byte, status int) {
	t.Helper()
	script, err := filepath.Abs(script)
	if err != nil {
		t.Fatal(err)
	}
	isolated := []string{"-k", "5", "400", "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", `ip link set lo up; "$@"`, "-", script}
	cmd := exec.CommandContext(t.Context(), "timeout", append(isolated, programs...)...)
	if out, err = cmd.CombinedOutput(); cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return out, cmd.ProcessState.ExitCode()
}
