//go:build !linux

package main

import "github.com/spf13/cobra"

func addSwarm(*cobra.Command, *output) {}
