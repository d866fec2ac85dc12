package cli

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"qmesh/internal/base/store"
	"qmesh/internal/proof/builds"
)

func TestUpgradeFromTheFirstRelease(t *testing.T) {
	besideRelease(t, builds.First, "qmesh1", "testdata/upgrade.txtar")
}

func TestUpgradeFromTheSecondRelease(t *testing.T) {
	besideRelease(t, builds.Second, "qmesh2", "testdata/upgrade-2.txtar")
}

func TestUpgradeOfALogInFormat3(t *testing.T) {
	besideRelease(t, builds.Fourth, "previous", "testdata/switch-closes.txtar", "testdata/switch-behind-admins.txtar")
}

func TestBesideThePreviousRelease(t *testing.T) {
	besideRelease(t, builds.Previous, "previous", "testdata/mixed-links.txtar", "testdata/mixed-codes.txtar", "testdata/going-back.txtar",
		"testdata/mixed-closing.txtar")
}

func TestUpgradeOfALogInFormat5(t *testing.T) {
	besideRelease(t, builds.Sixth, "previous", "testdata/switch-subnets.txtar", "testdata/mixed-switch.txtar", "testdata/mixed-reseat.txtar",
		"testdata/mixed-files.txtar", "testdata/mixed-alerts.txtar")
}

// besideRelease gives a release's program a name, for scripts that run it as well as this one.
func besideRelease(t *testing.T, release builds.Release, name string, scripts ...string) {
	if testing.Short() {
		t.Skip("compiles a release")
	}
	t.Parallel()
	dir := t.TempDir()
	if err := os.Rename(release.Build(t, "qmesh"), filepath.Join(dir, name)); err != nil {
		t.Fatal(err)
	}
	params := scriptParams(t)
	params.Files = scripts
	params.Cmds["tunnelkey"] = writeTunnelKey
	params.Setup = setUpWith(dir)
	testscript.Run(t, params)
}

// setUpWith puts the programs in a folder first.
func setUpWith(dir string) func(*testscript.Env) error {
	return func(env *testscript.Env) error {
		env.Setenv("PATH", dir+string(os.PathListSeparator)+env.Getenv("PATH"))
		return setUpScript(env)
	}
}

// tunnelkey DIR FILE writes a device's WireGuard key as a phone's file.
func writeTunnelKey(ts *testscript.TestScript, _ bool, args []string) {
	id, err := store.LoadIdentity(ts.MkAbs(args[0]))
	ts.Check(err)
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), []byte(base64.StdEncoding.EncodeToString(id.TunnelSeed[:])+"\n"), 0o600))
}
