// Package known runs the scripts that show open bugs on real daemons. Models wrote them, as independent testers.
package known

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/builds"
	ns "qmesh/internal/proof/netnstest"
)

var scripts = flag.Bool("scripts", false, "run the scripts, which take minutes and need Python's cryptography package")

func TestMain(m *testing.M) { rig.Main(m) }

// Each script is expected to fail. It exits with 1 while its bug shows, with 0 once that is gone, and with 2 if its set-up failed.
func TestKnownIssueScripts(t *testing.T) {
	if !*scripts {
		t.Skip("needs -scripts")
	}
	ns.Need(t, "python3", "unshare", "ip")
	program, env := ns.Build(t, "qmesh/cmd/qmesh"), append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	for _, release := range []builds.Release{builds.Fifth, builds.Sixth, builds.Previous} {
		env = append(env, "QMESH_"+strings.ToUpper(release.Commit)+"="+release.Build(t, "qmesh"))
	}
	found, _ := filepath.Glob(filepath.Join(builds.Root(), "e2e/known/testdata/*/*-*.py"))
	for _, script := range found {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			cmd := exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
				"bash", "-c", `ip link set lo up; python3 "$@"; exit`, "-", script, program)
			cmd.Dir, cmd.Env = builds.Root(), env
			switch out, err := cmd.CombinedOutput(); {
			case err == nil:
				t.Errorf("the bug did not show: if it is gone, take it out of the README\n%s", out)
			case cmd.ProcessState.ExitCode() != 1:
				t.Errorf("the set-up failed: %v\n%s", err, out)
			}
		})
	}
}
