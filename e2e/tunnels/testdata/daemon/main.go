// This program is the whole of qmesh, and as much of the lab as one device needs.
package main

import "qmesh/internal/proof/lab"

func main() { lab.Main() }
