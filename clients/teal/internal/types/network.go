package types

import (
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
)

// Domain is a signing domain of SIGN-1.
type Domain Root

// ComputeSigningRoot returns the message that is signed for the object *pointer.
func (d Domain) ComputeSigningRoot(pointer any) Root {
	return merkle.HashPair(ssz.ComputeRoot(pointer), d)
}

// Network identifies one chain. It is immutable.
type Network struct {
	Config
	ConfigRoot  Root
	GenesisRoot Root

	BlockDomain, VoteDomain, RouteDomain, PreviewDomain, TransferDomain, OperationDomain, CredentialDomain Domain
}

// NewNetwork derives the signing domains of a chain.
func NewNetwork(config Config, genesisRoot Root) *Network {
	computeDomain := func(name string) Domain {
		return merkle.HashBytes(append([]byte("puddlewick/1/"+name), genesisRoot[:]...))
	}
	return &Network{
		Config: config, ConfigRoot: ssz.ComputeRoot(&config), GenesisRoot: genesisRoot,
		BlockDomain: computeDomain("block"), VoteDomain: computeDomain("vote"), RouteDomain: computeDomain("route"),
		TransferDomain: computeDomain("transfer"), OperationDomain: computeDomain("operation"),
		CredentialDomain: computeDomain("credential"), PreviewDomain: computeDomain("preview"),
	}
}
