//go:build !linux

package lab

func (*Lab) watchLoad() (stop func()) { return func() {} }
