//go:build !unix

package store

// ShareOwner does nothing where there is no sudo.
func ShareOwner(string, ...string) {}
