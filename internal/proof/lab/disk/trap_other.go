//go:build !linux

package disk

import (
	"errors"
	"os/exec"
)

func launcher() (func(*exec.Cmd) error, error) { return nil, errors.ErrUnsupported }

func kill(int) {}
