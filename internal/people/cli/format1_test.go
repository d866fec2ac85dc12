package cli

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestALogInFormat1 runs in a copy of the first version's organisation.
func TestALogInFormat1(t *testing.T) {
	t.Parallel()
	params := scriptParams()
	params.Files = []string{"testdata/format1.txtar"}
	params.Setup = func(env *testscript.Env) error {
		if err := copyPrivately(env.WorkDir, filepath.Join(fixtures, "v1")); err != nil {
			return err
		}
		return setUpScript(env)
	}
	testscript.Run(t, params)
}
