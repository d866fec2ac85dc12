package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestTheRecipesForAccessDoWhatTheySay runs the guide's signing commands as they are printed, one after another.
func TestTheRecipesForAccessDoWhatTheySay(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../../docs/guides/access.md")
	needed(t, err)
	frame, err := os.ReadFile("testdata/recipes.txtar")
	needed(t, err)
	var recipes strings.Builder
	for _, line := range regexp.MustCompile(`(?m)^qmesh .* --key admin1.key$`).FindAllString(string(guide), -1) {
		fmt.Fprintf(&recipes, "exec %s --yes\nawait 'No change' qmesh pending\n", line)
	}
	script := strings.Replace(string(frame), "# RECIPES\n", recipes.String(), 1)
	script = regexp.MustCompile(`20\d\d-`).ReplaceAllString(script, fmt.Sprint(time.Now().Year()+1, "-"))
	params := scriptParams(t)
	params.Files = []string{filepath.Join(t.TempDir(), "recipes.txtar")}
	needed(t, os.WriteFile(params.Files[0], []byte(script), 0o600))
	testscript.Run(t, params)
}
