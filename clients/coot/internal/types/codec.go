package types

import (
	"fmt"

	dynssz "github.com/pk910/dynamic-ssz"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
)

// codec holds only type descriptors: no limit depends on the configuration.
var codec = dynssz.NewDynSsz(nil)

// Decode decodes the canonical SSZ encoding of a container (SSZ-2).
func Decode[T any](encoded []byte) (*T, error) {
	value := new(T)
	if err := DecodeInto(value, encoded); err != nil {
		return nil, err
	}
	return value, nil
}

// DecodeInto is Decode for an existing zero value.
func DecodeInto(target any, encoded []byte) error {
	if err := codec.UnmarshalSSZ(target, encoded); err != nil {
		return Reject("SSZ-2", CodeMalformed, "decode %T from %d bytes: %v", target, len(encoded), err)
	}
	return nil
}

// Encode returns the SSZ encoding. It panics on a list past its limit, which no decoded or checked value has.
func Encode(value any) []byte {
	encoded, err := codec.MarshalSSZ(value)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return encoded
}

// ComputeRoot returns hash_tree_root. It panics in the same case as Encode.
func ComputeRoot(value any) Root {
	merkle.PrepareHashing()
	root, err := codec.HashTreeRoot(value)
	if err != nil {
		panic(fmt.Errorf("hash %T: %w", value, err))
	}
	return root
}
