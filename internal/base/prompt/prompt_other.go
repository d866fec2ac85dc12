//go:build !linux

package prompt

// Interrupt has no Waiter to wake on this system.
func Interrupt() {}

// Hurry does nothing on this system.
func Hurry() (done func()) { return func() {} }

// Disown does nothing on this system.
func Disown(int) {}
