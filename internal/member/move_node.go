package member

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/types"
)

func (s NodeSpec) formatAddresses() (peerAddress, directAddress string) {
	return net.JoinHostPort(s.Host, strconv.Itoa(s.PeerPort)), net.JoinHostPort(s.Host, strconv.Itoa(s.PeerPort+1))
}

// MoveNode gives the node at index the address HOST:PORT in its node.yaml, in every signer.yaml and in the contribution.
// It returns the node's current key, and the configuration files that it has written. After a failure it can be repeated.
func (d *Directory) MoveNode(index uint64, address string) (publicKey types.EdKey, writtenPaths []string, err error) {
	specs, err := d.listNodeSpecs()
	if err != nil {
		return publicKey, nil, err
	}
	if index >= uint64(len(specs)) {
		return publicKey, nil, fmt.Errorf("node=%d, expected the N of nodes/N, below %d", index, len(specs))
	}
	spec, err := ParseNodeSpec(specs[index].Client + "@" + address)
	if err == nil {
		err = checkPorts(slices.Delete(specs, int(index), int(index)+1), spec)
	}
	if err != nil {
		return publicKey, nil, err
	}
	// The contribution keeps a key that was replaced.
	if publicKey, _, err = readCurrentKey(d.GetNodePath(int(index))); err != nil {
		return publicKey, nil, fmt.Errorf("read the key of %s: %w", d.GetNodePath(int(index)), err)
	}
	edits, err := d.listMoveEdits(int(index), publicKey, spec)
	if err != nil {
		return publicKey, nil, err
	}
	err = d.updateContribution(func() error {
		for _, edit := range edits {
			if err := durable.UpdateFile(edit.path, edit.content, 0o644); err != nil {
				return err
			}
			writtenPaths = append(writtenPaths, edit.path)
		}
		node := &d.Contribution.Nodes[index]
		node.PeerAddress, node.DirectAddress = spec.formatAddresses()
		return d.writeContribution()
	})
	return publicKey, writtenPaths, err
}

type fileEdit struct {
	path    string
	content []byte
}

func newFileEdit(path string, values map[string]any) (fileEdit, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = nodeconfig.SetKeys(content, values)
	}
	if err != nil {
		return fileEdit{}, fmt.Errorf("%s: %w", path, err)
	}
	return fileEdit{path, content}, nil
}

// listMoveEdits writes nothing. It finds a signer's entry by the node's key, because its address may be a private one.
func (d *Directory) listMoveEdits(index int, publicKey types.EdKey, spec NodeSpec) (edits []fileEdit, err error) {
	if path := filepath.Join(d.GetNodePath(index), nodeconfig.NodeFileName); hasContent(path) {
		edit, err := newFileEdit(path, map[string]any{
			"listen-address": nodeconfig.ChooseListenAddress(spec.Host), "advertise-address": spec.Host,
			"port": spec.PeerPort, "direct-port": spec.PeerPort + 1, "http-port": spec.PeerPort + 2,
		})
		if err != nil {
			return nil, err
		}
		edits = append(edits, edit)
	}
	for signerIndex := range d.Contribution.Nodes {
		for _, directoryPath := range []string{d.GetNodePath(signerIndex), d.getMovedSignerPath(signerIndex)} {
			path := filepath.Join(directoryPath, nodeconfig.SignerFileName)
			if !hasContent(path) {
				continue
			}
			config, err := signerconfig.ReadFile(path)
			if err != nil {
				return nil, err
			}
			entryIndex := slices.IndexFunc(config.Nodes, func(node signerconfig.Node) bool { return node.PublicKey == publicKey })
			if entryIndex < 0 {
				continue
			}
			_, config.Nodes[entryIndex].Address = spec.formatAddresses()
			edit, err := newFileEdit(path, map[string]any{"nodes": config.Nodes})
			if err != nil {
				return nil, err
			}
			edits = append(edits, edit)
		}
	}
	return edits, nil
}
