package generate

import (
	"fmt"
	"math"
	"math/big"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

func addClockCases(s *suite) {
	small := builder.NewSmallLayout().Config
	production := must(types.LoadPreset("production"))
	production.GenesisTime = small.GenesisTime
	short, extreme := small, production
	short.SlotDurationMs, short.SlotsPerEpoch, short.SlotsPerCheckpoint = 100, 6, 3
	extreme.GenesisTime, extreme.SlotDurationMs, extreme.SlotsPerCheckpoint = 1<<40, 60_000, 1
	for index, config := range []types.Config{small, production, short, extreme} {
		add := func(label string, nowMs int64, slot uint64, failingRules string) {
			name := fmt.Sprintf("%s/slot_%d/%s", []string{"small", "production", "short", "extreme"}[index], slot, label)
			passingRules := "CLOCK-1 CLOCK-3"
			if failingRules == "" {
				passingRules += " CLOCK-2"
			}
			s.addCase(name, vectors.Clock{Config: vectors.Encode(config), NowMs: vectors.Uint(nowMs), Slot: vectors.Uint(slot)}, failingRules, passingRules)
		}
		for _, slot := range []uint64{0, 1, config.SlotsPerEpoch - 1, config.SlotsPerEpoch, 1000, types.MaxSlot - 1} {
			start := config.SlotStartMs(slot)
			add("start", start, slot, "")
			add("before_start", start-1, slot, "")
			add("at_tolerance", start-500, slot, "")
			add("past_tolerance", start-501, slot, "CLOCK-2")
		}
		add("unix_epoch", 0, 0, "CLOCK-2")
		add("exactly_10_slots_before_genesis", config.SlotStartMs(0)-10*int64(config.SlotDurationMs), 0, "CLOCK-2")
		add("latest_time", 1<<62-1, 7, "")
	}
}

func addTransferIDCases(s *suite) {
	random := sample.NewRandom(1, 0)
	add := func(name string, genesisRoot types.Root, transfer types.Transfer) {
		s.addPassing(name, vectors.Transfer{GenesisRoot: genesisRoot, Transfer: vectors.Encode(transfer)}, "SIGN-ID-1 SIGN-WORDS-1 SIGN-1")
	}
	var transfer types.Transfer
	add("zero", types.Root{}, transfer)
	add("byte_order", types.Root{1}, types.Transfer{Sender: 0x0102030405060708, Nonce: 0x1112131415161718, ExpirySlot: math.MaxUint64})
	sample.NewMaximumFiller().Fill(&transfer)
	add("maximum", random.NewRoot(), transfer)
	random.NewFiller(0, 0).Fill(&transfer)
	add("random", random.NewRoot(), transfer)
	add("random_on_another_chain", random.NewRoot(), transfer)
}

func addEd25519Cases(s *suite) {
	random, honest := sample.NewRandom(1, 0), sample.GetPrimeOrderShape()
	sign := func(signer sample.EdSigner, shape sample.PointShape) vectors.Ed25519Item {
		message := random.NewRoot()
		return vectors.Ed25519Item{PublicKey: signer.PublicKey, Message: message, Signature: signer.Sign(random, message, shape)}
	}
	addValid := func(name string, items ...vectors.Ed25519Item) {
		s.addPassing(name, vectors.Ed25519{Items: append([]vectors.Ed25519Item{}, items...)}, "CRYPTO-ED-1 CRYPTO-BATCH-1")
	}
	signer := random.NewEdSigner(honest)
	var batch []vectors.Ed25519Item
	for index := range 70 {
		batch = append(batch, sign(signer, honest))
		if index%10 == 9 {
			signer = random.NewEdSigner(honest)
		}
	}
	key := ed25519.NewKeyFromSeed(types.Root{1})
	addValid("empty")
	addValid("rfc_8032", vectors.Ed25519Item{PublicKey: ed25519.GetPublicKey(key), Signature: ed25519.Sign(key, make([]byte, 32))})
	addValid("repeated_keys", batch...)
	addValid("repeated_item", batch[0], batch[0], batch[0])

	// padItems spreads items over a large batch. Its other items repeat, so that the file stays small.
	padItems := func(size int, items ...vectors.Ed25519Item) vectors.Ed25519 {
		padded := slices.Repeat(batch[5:15], size/10+1)[:size]
		for index, item := range items {
			padded[size-1-index*(size-1)/max(len(items)-1, 1)] = item
		}
		return vectors.Ed25519{Items: padded}
	}
	encodings := sample.ListSmallOrderEncodings()
	for index, torsion := range encodings {
		smallOrder, mixedOrder := sample.PointShape{Torsion: torsion, IsSmallOrder: true}, sample.PointShape{Torsion: torsion}
		var items []vectors.Ed25519Item
		for _, commitment := range encodings {
			items = append(items, vectors.Ed25519Item{PublicKey: torsion, Signature: types.EdSignature(slices.Concat(commitment[:], make([]byte, 32)))})
		}
		addValid(fmt.Sprintf("torsion_%d/small_order_key_and_r", index), items...)
		addValid(fmt.Sprintf("torsion_%d/small_order_key", index), sign(random.NewEdSigner(smallOrder), honest))
		addValid(fmt.Sprintf("torsion_%d/small_order_r", index), sign(signer, smallOrder))
		mixedSigner := random.NewEdSigner(mixedOrder)
		addValid(fmt.Sprintf("torsion_%d/mixed_order", index), sign(mixedSigner, honest), sign(mixedSigner, mixedOrder), sign(signer, mixedOrder))
		items = append(items, sign(random.NewEdSigner(smallOrder), honest), sign(signer, smallOrder), sign(mixedSigner, honest), sign(mixedSigner, mixedOrder))
		addValid(fmt.Sprintf("torsion_%d/in_large_batch", index), padItems(sample.LargeBatchSize+index, items...).Items...)
	}

	addInvalid := func(name string, edit func(*vectors.Ed25519Item)) {
		item := batch[1]
		edit(&item)
		s.addFailing(name+"/alone", vectors.Ed25519{Items: []vectors.Ed25519Item{item}}, "CRYPTO-ED-1")
		s.addFailing(name+"/in_batch", vectors.Ed25519{Items: []vectors.Ed25519Item{batch[0], item, batch[2], batch[10]}}, "CRYPTO-ED-1")
		s.addFailing(name+"/in_large_batch", padItems(sample.LargeBatchSize, batch[0], item, batch[2]), "CRYPTO-ED-1")
	}
	offCurve := sample.GetOffCurveEncoding()
	addInvalid("other_message", func(item *vectors.Ed25519Item) { item.Message[31] ^= 1 })
	addInvalid("other_key", func(item *vectors.Ed25519Item) { item.PublicKey = batch[10].PublicKey })
	addInvalid("key_off_curve", func(item *vectors.Ed25519Item) { item.PublicKey = offCurve })
	addInvalid("key_off_curve_with_trivial_signature", func(item *vectors.Ed25519Item) { item.PublicKey, item.Signature = offCurve, types.EdSignature{1} })
	addInvalid("r_off_curve", func(item *vectors.Ed25519Item) { copy(item.Signature[:], offCurve[:]) })
	addInvalid("zero_signature", func(item *vectors.Ed25519Item) { item.Signature = types.EdSignature{} })
	addInvalid("s_plus_order", func(item *vectors.Ed25519Item) {
		item.Signature = sample.AddToScalar(item.Signature, sample.GetEdGroupOrder())
	})
	addInvalid("s_high_bit", func(item *vectors.Ed25519Item) { item.Signature[63] |= 0x80 })
	addInvalid("s_equal_to_order", func(item *vectors.Ed25519Item) {
		item.PublicKey, item.Signature = types.EdKey{1}, sample.AddToScalar(types.EdSignature{1}, sample.GetEdGroupOrder())
	})
	for _, second := range []int{1, 69} {
		items := slices.Clone(batch[:second+1])
		items[0].Signature = sample.AddToScalar(items[0].Signature, big.NewInt(1))
		items[second].Signature = sample.AddToScalar(items[second].Signature, big.NewInt(-1))
		s.addCase(fmt.Sprintf("cancelling_errors_in_%d_items", len(items)), vectors.Ed25519{Items: items}, "CRYPTO-ED-1", "CRYPTO-BATCH-1")
	}

	addError := func(item vectors.Ed25519Item, delta int64) vectors.Ed25519Item {
		item.Signature = sample.AddToScalar(item.Signature, big.NewInt(delta))
		return item
	}
	// The last item is in each lane of a SIMD register, and on both sides of likely batch limits.
	for _, size := range []int{385, 386, 387, 388, 389, 390, 391, 392, 512, 513, 1024, 1025, 2049, 4097, 8193} {
		s.addFailing(fmt.Sprintf("large/last_of_%d", size), padItems(size, addError(batch[0], 1)), "CRYPTO-ED-1")
	}
	s.addFailing("large/first", padItems(sample.LargeBatchSize, batch[1], addError(batch[0], 1)), "CRYPTO-ED-1")

	// A verifier that merges the terms of equal keys must merge neither related keys nor coefficients.
	for _, related := range []sample.Variant[sample.EdSigner]{
		{Name: "same", Value: signer}, {Name: "negated", Value: signer.Negate()},
		{Name: "doubled", Value: signer.Add(signer)}, {Name: "other_torsion", Value: signer.WithTorsion(encodings[1])},
	} {
		name, first, second := "large/"+related.Name+"_key/", sign(signer, honest), sign(related.Value, honest)
		addValid(name+"valid", padItems(sample.LargeBatchSize, first, second).Items...)
		s.addFailing(name+"cancelling_errors", padItems(sample.LargeBatchSize, addError(first, 1), addError(second, -1)), "CRYPTO-ED-1")
		if related.Name == "negated" || related.Name == "doubled" {
			// This signature verifies if the related key is taken for the first one.
			mislabelled := signer
			mislabelled.PublicKey = related.Value.PublicKey
			s.addFailing(name+"signed_with_the_other_secret", padItems(sample.LargeBatchSize, sign(mislabelled, honest), first), "CRYPTO-ED-1")
		}
	}
	s.addFailing("large/cancelling_errors_in_copies_of_one_item", padItems(sample.LargeBatchSize, addError(batch[0], 1), addError(batch[0], -1)), "CRYPTO-ED-1")
	for _, distance := range []int{1, 8, 16, 64, 256} {
		input := padItems(sample.LargeBatchSize)
		input.Items[0], input.Items[distance] = addError(batch[0], 1), addError(batch[20], -1)
		s.addFailing(fmt.Sprintf("large/cancelling_errors_%d_apart", distance), input, "CRYPTO-ED-1")
	}
	var distinct []vectors.Ed25519Item
	for range sample.LargeBatchSize {
		distinct = append(distinct, sign(random.NewEdSigner(honest), honest))
	}
	addValid("large/distinct_keys", distinct...)
	distinct[200] = addError(distinct[200], 1)
	s.addFailing("large/distinct_keys_with_one_error", vectors.Ed25519{Items: distinct}, "CRYPTO-ED-1")
}

func addBLSCases(s *suite) {
	keyring, message := builder.NewKeyring(1), types.Root{1, 2, 3}
	first, second := keyring.NewBLSKey(), keyring.NewBLSKey()
	// The first coordinate of this key is small enough that adding the modulus gives a second encoding of it.
	for first[0]&0x1f > 4 {
		first = keyring.NewBLSKey()
	}
	sign := func(keys ...types.BLSKey) types.BLSSignature { return keyring.GetBLSKey(keys...).Sign(message[:]) }
	newInput := func(signature types.BLSSignature, keys ...types.BLSKey) vectors.BLS {
		return vectors.BLS{PublicKeys: append([]types.BLSKey{}, keys...), Message: message, Signature: signature}
	}
	const rule = "CRYPTO-BLS-1"
	s.addPassing("one_key", newInput(sign(first), first), rule)
	s.addPassing("two_keys", newInput(sign(first, second), first, second), rule)
	s.addPassing("repeated_key", newInput(sign(first, first), first, first), rule)
	s.addPassing("partial_sum_is_infinity", newInput(sign(second), first, sample.NegateKey(first), second), rule)
	s.addFailing("no_keys", newInput(sign(first)), rule)
	s.addFailing("no_keys_and_infinity_signature", newInput(bls.GetInfinitySignature()), rule)
	s.addFailing("infinity_key_and_signature", newInput(bls.GetInfinitySignature(), types.BLSKey{0xc0}), rule)
	s.addFailing("sum_is_infinity", newInput(bls.GetInfinitySignature(), first, sample.NegateKey(first)), rule)
	s.addFailing("missing_signer", newInput(sign(first), first, second), rule)
	s.addFailing("cofactor_components_cancel", newInput(sign(first), sample.AddCofactorKey(first), sample.NegateKey(sample.GetCofactorKey())), rule)
	s.addFailing("possession_proof_as_signature", newInput(keyring.GetBLSKey(first).ProvePossession(), first), rule)
	for _, variant := range sample.ListInvalidKeys(first) {
		s.addFailing("key/"+variant.Name, newInput(sign(first), variant.Value), rule)
		s.addFailing("key/"+variant.Name+"/beside_the_signer", newInput(sign(second), second, variant.Value), rule)
	}
	for _, variant := range sample.ListInvalidSignatures(sign(first)) {
		s.addFailing("signature/"+variant.Name, newInput(variant.Value, first), rule)
	}
}
