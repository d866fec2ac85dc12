//go:build !linux

package lab

import (
	"os/exec"
	"time"
)

const memoryDir = ""

func startAsService(cmd *exec.Cmd) error { return cmd.Start() }
func detach(*exec.Cmd)                   {}
func awaitStopped(int)                   { time.Sleep(100 * time.Millisecond) }
func memory(int) (pss, peak uint64)      { return 0, 0 }
