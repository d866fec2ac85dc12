package wg

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStampsFollowEachAnsweredTryAndNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewStamps(0, func() {})
		for phone := range 4 {
			time.Sleep(2 * time.Second)
			ignored, answered := s.Try(48*time.Hour), s.Try(time.Hour)
			s.Answered(answered)
			for _, next := range []Stamp{NewStamps(s.Ceiling(), func() {}).Next(), s.Next()} {
				if !next.After(answered) || next.After(ignored) {
					t.Errorf("phone %d answered %v, and is next called at %v", phone, answered, next)
				}
			}
		}
	})
}
