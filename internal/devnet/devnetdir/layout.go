package devnetdir

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strconv"
)

// Process is one of the two programs that run for a node index.
type Process string

// The processes.
const (
	NodeProcess   Process = "node"
	SignerProcess Process = "signer"
)

// GetManifestPath returns the path of devnet.json.
func (d *Directory) GetManifestPath() string { return filepath.Join(d.Path, ManifestFileName) }

// GetNetworkPath returns the network directory.
func (d *Directory) GetNetworkPath() string { return filepath.Join(d.Path, NetworkDirectoryName) }

// GetNodePath returns the directory with the keys, credentials and configuration of a node and its signer.
func (d *Directory) GetNodePath(index int) string {
	return filepath.Join(d.Path, "nodes", strconv.Itoa(index))
}

// GetDataPath returns a process's data directory.
func (d *Directory) GetDataPath(index int, process Process) string {
	return filepath.Join(cmp.Or(d.DataDirectory, filepath.Join(d.Path, "data")), fmt.Sprintf("%s-%d", process, index))
}

// GetLogDirectory returns the directory of all logs.
func (d *Directory) GetLogDirectory() string {
	return cmp.Or(d.LogDirectory, filepath.Join(d.Path, "logs"))
}

// GetLogPath returns the file to which a process's output is appended.
func (d *Directory) GetLogPath(index int, process Process) string {
	return filepath.Join(d.GetLogDirectory(), fmt.Sprintf("%s-%d.log", process, index))
}

// GetSignatureLogPath returns a signer's signature log (SIGNER-LOG-1), which outlives its data directory.
func (d *Directory) GetSignatureLogPath(index int) string {
	return filepath.Join(d.GetLogDirectory(), fmt.Sprintf("signatures-%d.jsonl", index))
}

// GetFaultPath returns a process's fault file (spec/faults.md).
func (d *Directory) GetFaultPath(index int, process Process) string {
	return filepath.Join(d.GetNodePath(index), string(process)+"-faults.json")
}

// GetTokenPath returns the file with member's API token, or "" if the nodes need none.
func (d *Directory) GetTokenPath(member uint64) string {
	if !d.IsDeployment {
		return ""
	}
	return filepath.Join(d.Path, "tokens", fmt.Sprintf("member-%d.token", member))
}

// GetAuthorityPath returns the PEM file that verifies the nodes' TLS certificates, or "" without TLS.
func (d *Directory) GetAuthorityPath() string {
	if !d.IsDeployment {
		return ""
	}
	return filepath.Join(d.Path, authorityFileName)
}
