package cli

import "github.com/spf13/cobra"

// adminCommands are the commands that sign, or that explain waiting changes.
func (a *app) adminCommands() []*cobra.Command { return nil }
