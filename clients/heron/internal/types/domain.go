package types

import (
	"crypto/sha256"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// Domain separates the signatures of one object type on one chain (SIGN-1).
type Domain [32]byte

// Domains holds a chain's signing domains.
type Domains struct {
	GenesisRoot                                                  Root
	Block, Vote, Route, Transfer, Operation, Credential, Preview Domain
}

// NewDomain derives the domain of the object type name, such as "block".
func NewDomain(name string, genesisRoot Root) Domain {
	return sha256.Sum256(append([]byte("puddlewick/1/"+name), genesisRoot[:]...))
}

// NewDomains derives all domains of a chain.
func NewDomains(genesisRoot Root) Domains {
	return Domains{
		GenesisRoot: genesisRoot,
		Block:       NewDomain("block", genesisRoot), Vote: NewDomain("vote", genesisRoot),
		Route: NewDomain("route", genesisRoot), Transfer: NewDomain("transfer", genesisRoot),
		Operation: NewDomain("operation", genesisRoot), Credential: NewDomain("credential", genesisRoot),
		Preview: NewDomain("preview", genesisRoot),
	}
}

// ComputeMessage returns the bytes that are signed for an object with the given root.
func (d Domain) ComputeMessage(objectRoot Root) Root { return ssz.HashPair(objectRoot, d) }
