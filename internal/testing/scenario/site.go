package scenario

import (
	"fmt"
	"net"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

// getSite divides the initial nodes into sites of 35%, 35% and 30%, rounded to the nearest node. Joiners are in the last.
func getSite(node, initialNodeCount int) int {
	getBoundary := func(percent int) int { return (initialNodeCount*percent + 50) / 100 }
	switch {
	case node < getBoundary(35):
		return 0
	case node < getBoundary(70):
		return 1
	}
	return 2
}

// listSitePIDPaths returns the pid files of the other nodes in a node's site.
func listSitePIDPaths(directory *devnetdir.Directory, node, initialNodeCount int) (paths []string) {
	for other := range directory.Nodes {
		if other != node && getSite(other, initialNodeCount) == getSite(node, initialNodeCount) {
			paths = append(paths, devnet.GetPIDPath(directory, devnet.Target{Index: other, Process: devnetdir.NodeProcess}))
		}
	}
	return paths
}

// site is what a relay knows of its node's site.
type site struct {
	// foreignDelay applies in each direction of a connection from another site.
	foreignDelay time.Duration
	pidPaths     []string
}

// getDelay returns the delay of an accepted connection. s is nil in a network without sites.
func (s *site) getDelay(accepted net.Conn) (time.Duration, error) {
	if s == nil {
		return 0, nil
	}
	isLocal, err := IsDialledBy(accepted, s.pidPaths)
	if err != nil {
		return 0, fmt.Errorf("site_round_trip_ms: find the process that dialled from address=%s: %w", accepted.RemoteAddr(), err)
	}
	if isLocal {
		return 0, nil
	}
	return s.foreignDelay, nil
}
