//go:build !linux

package demo

import "syscall"

// childAttributes leaves the child in the demo's process group, so that it
// ends with the terminal.
func childAttributes() *syscall.SysProcAttr { return nil }
