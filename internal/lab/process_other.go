//go:build !linux

package lab

import (
	"os/exec"
	"time"
)

func detach(*exec.Cmd) {}
func awaitStopped(int) { time.Sleep(100 * time.Millisecond) }
func pss(int) uint64   { return 0 }
