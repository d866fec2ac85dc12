package chaintest

import "fmt"

// InBothFormats runs a test of removals under format 3's rule for orders, and under format 4's.
func InBothFormats[T interface{ Run(string, func(T)) bool }](t T, test func(t T, format uint64)) {
	for _, format := range []uint64{3, 4} {
		t.Run(fmt.Sprint("format ", format), func(t T) { test(t, format) })
	}
}
