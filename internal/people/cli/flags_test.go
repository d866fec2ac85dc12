package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestNoFlagTakesAnEmptyValue(t *testing.T) {
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Name() == "up" || cmd.Name() == "service" {
			return
		}
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			for _, empty := range []string{"", " "} {
				if f.Name != "reason" && f.Value.Set(empty) == nil {
					t.Errorf("%s takes --%s %q", cmd.CommandPath(), f.Name, empty)
				}
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newApp(Env{}).rootCommand())
	var stderr strings.Builder
	if code := Run(t.Context(), Env{Stderr: &stderr}, "devices", "--owner", ""); code != exitUsage {
		t.Errorf("an empty owner exits with %d: %s", code, &stderr)
	}
}
