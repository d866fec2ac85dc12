//go:build !linux

package prompt

// Interrupt has no Waiter to wake on this system.
func Interrupt() {}
