package desk

import "testing"

// This is expected to fail too. The service starts a desk again 3 s after it has failed, and a public authority limits failures to a few an hour.
func TestKnownIssueEachStartAsksAnAuthorityThatHasJustRefused(t *testing.T) {
	dir := t.TempDir()
	url, asked := issuer(t)
	for range 2 {
		before := len(asked)
		a, err := openAuthority(url, siteName, dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := a.certificate(); len(asked) == before {
			t.Errorf("the bug is gone: it asked nobody, and gave %v", err)
		}
	}
}
