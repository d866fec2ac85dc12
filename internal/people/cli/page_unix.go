//go:build !windows

package cli

import (
	"context"
	"os/exec"
	"runtime"
)

// hasPage is true where a daemon receives ordinary users.
const hasPage = runtime.GOOS == "linux"

// replacing is never ready, since a package can replace a program that runs.
func replacing() <-chan struct{} { return nil }

// openInBrowser takes no context, since the browser must outlast the command.
func openInBrowser(link string) error {
	return exec.CommandContext(context.Background(), "xdg-open", link).Run()
}
