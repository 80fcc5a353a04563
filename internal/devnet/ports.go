package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/internal/nodeconfig"
)

const (
	loopbackHost = "127.0.0.1"
	// The range ends below the ephemeral ports, so that no outgoing connection takes the port of a
	// node that is starting. Those begin at 32768 by Linux's default, and at 16384 on some hosts.
	firstPort      = 10240
	lastPort       = 16383
	portBlockCount = (lastPort + 1 - firstPort) / nodeconfig.PortsPerNode
)

// PlaceOnLoopback allocates ports for nodeCount nodes. All of a user's devnets advance one cursor
// through the range, so ports that are allocated but not yet bound are not allocated again
// (journal/devnet-processes.md).
func PlaceOnLoopback(nodeCount int) ([]Placement, error) {
	cursorPath := filepath.Join(os.TempDir(), fmt.Sprintf("puddlewick-ports-%d", os.Getuid()))
	lock := flock.New(cursorPath)
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock the port cursor: %w", err)
	}
	defer lock.Close()
	content, err := os.ReadFile(cursorPath)
	if err != nil {
		return nil, err
	}
	cursor, err := strconv.ParseUint(string(content), 10, 16)
	if err != nil { // The file is new.
		cursor = rand.Uint64N(portBlockCount)
	}

	var placements []Placement
	for attempt := 0; attempt < portBlockCount && len(placements) < nodeCount; attempt++ {
		cursor = (cursor + 1) % portBlockCount
		if port := firstPort + int(cursor)*nodeconfig.PortsPerNode; isPortBlockFree(port) {
			placements = append(placements, Placement{Host: loopbackHost, FirstPort: port})
		}
	}
	if len(placements) < nodeCount {
		return nil, fmt.Errorf("ports %d to %d have room for %d nodes, expected %d", firstPort, lastPort, len(placements), nodeCount)
	}
	return placements, os.WriteFile(cursorPath, strconv.AppendUint(nil, cursor, 10), 0o600)
}

func isPortBlockFree(blockStart int) bool {
	for port := blockStart; port < blockStart+nodeconfig.PortsPerNode; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	return true
}
