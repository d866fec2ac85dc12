package desk

import (
	"sync"
	"testing"
)

// The installer asks for the link while the service that it has started does.
func TestAllWhoAskAtOnceGetOneLinkThatWorks(t *testing.T) {
	for range 10 {
		d, secrets := pairingDir(t.TempDir()), make([]string, 4)
		var asking sync.WaitGroup
		for i := range secrets {
			asking.Go(func() {
				var err error
				if secrets[i], err = d.invitation(); err != nil {
					t.Error(err)
				}
			})
		}
		asking.Wait()
		for _, secret := range secrets {
			if again, _ := d.invitation(); secret != again {
				t.Fatalf("the links are %q, and then %q", secrets, again)
			}
		}
	}
}
