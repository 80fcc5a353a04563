package state

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// unverifiedTransfer locates a transfer of a block whose signature no cache vouches for.
type unverifiedTransfer struct {
	sender, index, keyIndex uint32
	fingerprint             fingerprint
}

// SignatureCheck verifies a block's transfers (STF-TRANSFER-7). It has a copy of their senders' keys, so the state
// may change during Run.
type SignatureCheck struct {
	network *types.Network
	body    *types.BlockBody
	// fingerprints is the cache of single transfers, or nil.
	fingerprints *SignatureCache
	unverified   []unverifiedTransfer
	keys         []types.EdKey
}

// PlanSignatureCheck returns the check of the signatures in body that options do not vouch for. The state must have the
// parent's keys. With refusesWeakKeys, the result is nil if a sender is unknown or has a key of small order.
func (s *State) PlanSignatureCheck(network *types.Network, body *types.BlockBody, options *Options, refusesWeakKeys bool) *SignatureCheck {
	check := &SignatureCheck{network: network, body: body}
	if !options.SkipFingerprints {
		check.fingerprints = options.SignatureCache
	}
	var keys []byte
	for partIndex, partRoot := range body.GetPartRoots() {
		part := body.Transfers.GetPart(partIndex)
		keys = s.AppendSenderKeys(keys[:0], part)
		if options.SignatureCache.hasPart(partRoot, keys) {
			continue
		}
		check.unverified = slices.Grow(check.unverified, body.Transfers.Len()-partIndex*types.PartTransfers)
		for index := range part.Len() {
			transfer, key := part.Get(index), (*types.EdKey)(keys[index*len(types.EdKey{}):])
			if refusesWeakKeys && edverify.HasSmallOrder(key) {
				return nil
			}
			if options.IsTransferVerified == nil || !options.IsTransferVerified(transfer, key) {
				check.addTransfer(partIndex*types.PartTransfers+index, key)
			}
		}
	}
	return check
}

func (c *SignatureCheck) addTransfer(index int, key *types.EdKey) {
	transfer := c.body.Transfers.Get(index)
	value := c.fingerprints.computeFingerprint(key, transfer)
	if c.fingerprints.hasFingerprint(value) {
		return
	}
	if len(c.keys) == 0 || c.keys[len(c.keys)-1] != *key { // Builders keep a sender's transfers adjacent.
		c.keys = append(c.keys, *key)
	}
	c.unverified = append(c.unverified, unverifiedTransfer{uint32(transfer.GetSender()), uint32(index), uint32(len(c.keys) - 1), value})
}

// Run reports whether every signature is valid. It is false for a nil check.
func (c *SignatureCheck) Run() bool {
	if c == nil {
		return false
	}
	unverified, hashes := c.unverified, c.body.GetTransferHashes()
	// A batch has one term for each key, so it is cheapest when a sender's transfers are adjacent.
	slices.SortFunc(unverified, func(a, b unverifiedTransfer) int { return cmp.Compare(a.sender, b.sender) })
	messages := c.network.TransferDomain.ComputeSigningRoots(len(unverified), func(index int) types.Root { return hashes[unverified[index].index] })
	return edverify.VerifyAll(len(unverified), func(index int) (*[32]byte, []byte, *[64]byte) {
		current := &unverified[index]
		return &c.keys[current.keyIndex], messages[index][:], c.body.Transfers.Get(int(current.index)).GetSignature()
	})
}

// CacheResult adds the transfers to the cache of the options, after Run has succeeded.
func (c *SignatureCheck) CacheResult() {
	for index := range c.unverified {
		c.fingerprints.addFingerprint(c.unverified[index].fingerprint)
	}
}

// verifyTransfers relies on transfers changing no key, so that the state has the parent's.
func (t *transition) verifyTransfers(body *types.BlockBody) bool {
	check := t.PlanSignatureCheck(t.verifier.Network, body, &t.options, t.refusesWeakKeys())
	isValid := check.Run()
	if isValid {
		check.CacheResult()
	}
	return isValid
}
