//go:build !unix

package adminkey

func shareOwner(string, ...string) {}
