//go:build !linux

package store

import (
	"os"
	"time"
)

func syncData(f *os.File) error { return f.Sync() }

// Born returns zero on this system.
func Born(string) time.Time { return time.Time{} }

func onOverlay(string) bool { return false }
