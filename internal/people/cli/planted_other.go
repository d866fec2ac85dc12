//go:build !unix

package cli

func (*app) planted(string) bool { return false }
