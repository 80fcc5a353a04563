package sdk

import "puddlewick.example/puddlewick/protocol/networkdir"

// Network is a network directory: its Config and its pinned GenesisRoot.
type Network = networkdir.Network

// OpenNetwork reads network.yaml and the start of genesis.ssz in directory.
func OpenNetwork(directory string) (*Network, error) { return networkdir.Open(directory) }
