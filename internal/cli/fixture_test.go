package cli

import (
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

var makeFixture = flag.String("make-fixture", "", "write this version's files to testdata/fixture/`NAME`")

const fixtures = "testdata/fixture"

// TestFixtures carries on with the files that each earlier version wrote.
func TestFixtures(t *testing.T) {
	t.Parallel()
	if *makeFixture != "" {
		writeFixture(t, filepath.Join(fixtures, *makeFixture))
	}
	versions, _ := filepath.Glob(filepath.Join(fixtures, "*", "gateway"))
	if len(versions) == 0 {
		t.Fatal("there are no fixtures")
	}
	for _, version := range versions {
		dir := filepath.Dir(version)
		t.Run(filepath.Base(dir), func(t *testing.T) {
			t.Parallel()
			params := scriptParams()
			params.Files = []string{filepath.Join(fixtures, "use.txtar")}
			if filepath.Base(dir) != "v1" {
				params.Files = append(params.Files, filepath.Join(fixtures, "use-withdrawal.txtar"))
			}
			params.Setup = func(env *testscript.Env) error {
				if err := copyPrivately(env.WorkDir, dir); err != nil {
					return err
				}
				return setUpScript(env)
			}
			testscript.Run(t, params)
		})
	}
}

func writeFixture(t *testing.T, dir string) {
	t.Run("make", func(t *testing.T) { // it returns when the script, a parallel subtest, has ended
		params := scriptParams()
		params.Files = []string{filepath.Join(fixtures, "make.txtar")}
		params.Cmds["keep"] = func(ts *testscript.TestScript, _ bool, args []string) {
			ts.Check(os.CopyFS(dir, os.DirFS(ts.MkAbs(args[0])))) // which replaces nothing
		}
		testscript.Run(t, params)
	})
}

// copyPrivately restores the modes that git does not keep.
func copyPrivately(to, from string) error {
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Chmod(filepath.Join(to, name), 0o600)
	})
}
