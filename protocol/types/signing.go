package types

import (
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/ssz"
)

// Signable is an object with a signing domain (SIGN-1).
type Signable interface{ SigningTag() string }

// SigningTag implements Signable.
func (BlockHeader) SigningTag() string { return "puddlewick/1/block" }

// SigningTag implements Signable.
func (Vote) SigningTag() string { return "puddlewick/1/vote" }

// SigningTag implements Signable.
func (Transfer) SigningTag() string { return "puddlewick/1/transfer" }

// SigningTag implements Signable.
func (Operation) SigningTag() string { return "puddlewick/1/operation" }

// SigningTag implements Signable.
func (Route) SigningTag() string { return "puddlewick/1/route" }

// SigningTag implements Signable.
func (Credential) SigningTag() string { return "puddlewick/1/credential" }

// SigningTag implements Signable.
func (Preview) SigningTag() string { return "puddlewick/1/preview" }

// ComputeDomain returns sha256(tag ++ genesisRoot) (SIGN-1).
func ComputeDomain(tag string, genesisRoot Root) Root {
	return ssz.HashBytes(append([]byte(tag), genesisRoot[:]...))
}

// ComputeSigningRoot returns the 32 bytes that a signature of object covers (SIGN-1).
func ComputeSigningRoot(object Signable, genesisRoot Root) Root {
	return ssz.HashPair(ssz.HashTreeRoot(object), ComputeDomain(object.SigningTag(), genesisRoot))
}

// SignBLS signs a header, a vote or a route with a group's key.
func SignBLS(key *bls.SecretKey, object Signable, genesisRoot Root) BLSSignature {
	signingRoot := ComputeSigningRoot(object, genesisRoot)
	return key.Sign(signingRoot[:])
}

// VerifyBLS reports whether signature is key's signature of object (CRYPTO-BLS-1).
func VerifyBLS(key BLSKey, object Signable, genesisRoot Root, signature BLSSignature) bool {
	signingRoot := ComputeSigningRoot(object, genesisRoot)
	return bls.Verify(key, signingRoot[:], signature)
}

// SignEd signs a transfer, an operation, a credential or a preview.
func SignEd(key ed25519.PrivateKey, object Signable, genesisRoot Root) EdSignature {
	signingRoot := ComputeSigningRoot(object, genesisRoot)
	return ed25519.Sign(key, signingRoot[:])
}

// VerifyEd reports whether signature is key's signature of object (CRYPTO-ED-1).
func VerifyEd(key EdKey, object Signable, genesisRoot Root, signature EdSignature) bool {
	signingRoot := ComputeSigningRoot(object, genesisRoot)
	return ed25519.Verify(key, signingRoot[:], signature)
}

// DescribeTransferSignatures returns the signatures of transfers for an ed25519.BatchVerifier. getKey returns a sender's key.
func DescribeTransferSignatures(transfers []SignedTransfer, getKey func(sender uint64) EdKey, genesisRoot Root) []ed25519.SignedDigest {
	domain := ComputeDomain(Transfer{}.SigningTag(), genesisRoot)
	pairs := make([]Root, 0, 2*len(transfers))
	for _, hash := range HashTransfers(transfers) {
		pairs = append(pairs, hash, domain)
	}
	items := make([]ed25519.SignedDigest, len(transfers))
	for index, signingRoot := range ssz.HashPairs(pairs) {
		signed := &transfers[index]
		items[index] = ed25519.SignedDigest{Key: getKey(signed.Transfer.Sender), Digest: signingRoot, Signature: signed.Signature}
	}
	return items
}
