//go:build !linux

package proxy

func keepOnLink(uintptr, string) {}
