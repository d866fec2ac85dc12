package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// firstRelease is the commit of the release that reads only format 1.
const firstRelease = "044c252"

// TestUpgradeFromTheFirstRelease runs that release's real daemons beside this one's.
func TestUpgradeFromTheFirstRelease(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	source, program := filepath.Join(dir, "source.tar"), filepath.Join(dir, "qmesh1")
	if out, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "-o", source, firstRelease).CombinedOutput(); err != nil {
		t.Skipf("this copy has no commit %s: %s", firstRelease, out)
	}
	for _, args := range [][]string{{"tar", "xf", source}, {"go", "build", "-buildvcs=false", "-trimpath", "-o", program, "./cmd/qmesh"}} {
		step := exec.CommandContext(t.Context(), args[0], args[1:]...)
		step.Dir = dir
		if out, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	params := scriptParams()
	params.Files = []string{"testdata/upgrade.txtar", "testdata/mixed-links.txtar"}
	params.Setup = func(env *testscript.Env) error {
		env.Setenv("PATH", dir+string(os.PathListSeparator)+env.Getenv("PATH"))
		return setUpScript(env)
	}
	testscript.Run(t, params)
}
