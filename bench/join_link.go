package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"puddlewick.example/puddlewick/bench/internal/link"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

func newSlowLink() *link.Link {
	return &link.Link{BytesPerSecond: 100e6 / 8, RoundTrip: 80 * time.Millisecond}
}

// startRelays returns the flags that give a new node every node as a boot node, each over slowLink.
func (n *network) startRelays(ctx context.Context, slowLink *link.Link) (nodeFlags []string, err error) {
	var bootNodes []string
	for _, node := range n.GetDirectory().Nodes[:n.nodeCount] {
		address, err := slowLink.StartRelay(ctx, node.GetAddress(node.PeerPort))
		if err != nil {
			return nil, err
		}
		bootNodes = append(bootNodes, fmt.Sprint(node.PublicKey, "@", address))
	}
	return []string{"--boot-nodes", strings.Join(bootNodes, ",")}, nil
}

// checkRelayed fails if a process has a connection to or from a peer port, which would bypass the relays.
func (n *network) checkRelayed(pid int) error {
	filesystem, filesystemError := procfs.NewDefaultFS()
	process, processError := procfs.NewProc(pid)
	if err := errors.Join(filesystemError, processError); err != nil {
		return err
	}
	sockets, socketsError := filesystem.NetTCP() //nolint:staticcheck // Its successor needs a netlink dependency, and one read of /proc for each join is cheap.
	files, filesError := process.FileDescriptorTargets()
	for _, socket := range sockets {
		usesPeerPort := slices.ContainsFunc(n.GetDirectory().Nodes, func(node devnetdir.Node) bool {
			return socket.LocalPort == uint64(node.PeerPort) || socket.RemPort == uint64(node.PeerPort)
		})
		if usesPeerPort && socket.RemPort != 0 && slices.Contains(files, fmt.Sprintf("socket:[%d]", socket.Inode)) {
			return fmt.Errorf("the new node has a connection from port=%d to port=%d, expected only relayed peers", socket.LocalPort, socket.RemPort)
		}
	}
	return errors.Join(socketsError, filesError)
}
