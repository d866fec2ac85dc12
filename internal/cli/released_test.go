package cli

import (
	"encoding/base64"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"qmesh/internal/store"
)

func TestUpgradeFromTheFirstRelease(t *testing.T) {
	besideRelease(t, "044c252", "qmesh1", "testdata/upgrade.txtar", "testdata/mixed-links.txtar")
}

func TestUpgradeFromTheSecondRelease(t *testing.T) {
	besideRelease(t, "56a1ef9", "qmesh2", "testdata/upgrade-2.txtar")
}

// besideRelease builds a released commit under a name, for scripts that run its real daemons beside this one's.
func besideRelease(t *testing.T, commit, name string, scripts ...string) {
	t.Parallel()
	dir := t.TempDir()
	source, program := filepath.Join(dir, "source.tar"), filepath.Join(dir, name)
	if out, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "-o", source, commit).CombinedOutput(); err != nil {
		t.Skipf("this copy has no commit %s: %s", commit, out)
	}
	for _, args := range [][]string{{"tar", "xf", source}, {"go", "build", "-buildvcs=false", "-trimpath", "-o", program, "./cmd/qmesh"}} {
		step := exec.CommandContext(t.Context(), args[0], args[1:]...)
		step.Dir = dir
		if out, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	params := scriptParams()
	params.Files = scripts
	params.Cmds["tunnelkey"] = writeTunnelKey
	params.Setup = func(env *testscript.Env) error {
		env.Setenv("PATH", dir+string(os.PathListSeparator)+env.Getenv("PATH"))
		return setUpScript(env)
	}
	testscript.Run(t, params)
}

// tunnelkey DIR FILE writes a device's WireGuard key as a phone's file.
func writeTunnelKey(ts *testscript.TestScript, _ bool, args []string) {
	id, err := store.LoadIdentity(ts.MkAbs(args[0]))
	ts.Check(err)
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), []byte(base64.StdEncoding.EncodeToString(id.TunnelSeed[:])+"\n"), 0o600))
}
