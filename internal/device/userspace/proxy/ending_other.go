//go:build !linux

package proxy

func failureWaits(uintptr) bool { return false }
