//go:build !linux

package proc

import (
	"errors"
	"net"
	"os/exec"
	"time"
)

const MemoryDir = ""

func AllowedCores() []int                             { return nil }
func Time(int) (time.Duration, error)                 { return 0, errors.ErrUnsupported }
func StartAsService(cmd *exec.Cmd, _ []int) error     { return cmd.Start() }
func Detach(*exec.Cmd)                                {}
func AwaitStopped(int)                                { time.Sleep(100 * time.Millisecond) }
func Memory(int) (pss, peak uint64)                   { return 0, 0 }
func Scheduled(int) (running, runnable time.Duration) { return 0, 0 }
func Hurry() (giveBack func())                        { return func() {} }
func Widen(conn *net.UDPConn, size int) error         { return conn.SetReadBuffer(size) }
