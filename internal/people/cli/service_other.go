//go:build !windows

package cli

import "github.com/spf13/cobra"

func (*app) serviceCommands() []*cobra.Command { return nil }

func preferService(own string) string { return own }
