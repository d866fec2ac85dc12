//go:build !linux

package store

import (
	"os"
	"time"
)

func syncData(f *os.File) error { return f.Sync() }

func dropCache(*os.File) {}

// Born returns zero on this system.
func Born(string) time.Time { return time.Time{} }

func keepsID(string) bool { return false }

func onOverlay(string) bool { return false }
