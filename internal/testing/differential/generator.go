// Package differential compares clients with the executable spec on seeded
// random cases. A case is a function of its seed and index alone, and has the
// format of spec/vectors.md, so a divergence can be saved and replayed as a vector.
package differential

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// generator produces one case.
type generator struct {
	sample.Random
	name string
	// events counts the blocks, the steps and the rare situations in the case.
	events map[string]uint64
}

type kind struct {
	name string
	// weight is the kind's share of the cases. Kinds without signatures are about a thousand times cheaper than chains.
	weight   int
	generate func(*generator) vectors.Case
}

var allKinds = []kind{
	{"ssz", 700, (*generator).generateEncoding},
	{"readiness", 80, (*generator).generateReadiness},
	{"genesis", 60, (*generator).generateGenesis},
	{"clock", 40, (*generator).generateClock},
	{"transfer", 20, (*generator).generateTransferID},
	{"proposers", 10, (*generator).generateProposers},
	{"ed25519", 25, (*generator).generateEd25519},
	{"bls", 10, (*generator).generateBLS},
	{"credential", 4, (*generator).generateCredential},
	{"record", 5, (*generator).generateRecord},
	{"bundle", 4, (*generator).generateBundle},
	{"transition", 14, (*generator).generateTransition},
	{"collector", 10, (*generator).generateCollector},
	{"grid", 10, (*generator).generateGrid},
	{"fork_choice", 8, (*generator).generateForkChoice},
}

// GetKindNames returns the kinds of case that the fuzzer generates.
func GetKindNames() (names []string) {
	for _, k := range allKinds {
		names = append(names, k.name)
	}
	return names
}

// selectKinds returns the named kinds, or all if names is empty.
func selectKinds(names []string) ([]kind, error) {
	for _, name := range names {
		if !slices.Contains(GetKindNames(), name) {
			return nil, fmt.Errorf("kind=%q, expected one of %v", name, GetKindNames())
		}
	}
	return slices.DeleteFunc(slices.Clone(allKinds), func(k kind) bool { return len(names) > 0 && !slices.Contains(names, k.name) }), nil
}

// generateCase returns case number index of seed, with its events.
func generateCase(kinds []kind, seed, index uint64) (vectors.Case, map[string]uint64) {
	g := &generator{Random: sample.NewRandom(seed, index), events: map[string]uint64{}}
	totalWeight := 0
	for _, k := range kinds {
		totalWeight += k.weight
	}
	draw := g.IntN(totalWeight)
	for draw >= kinds[0].weight {
		draw, kinds = draw-kinds[0].weight, kinds[1:]
	}
	g.name = fmt.Sprintf("fuzz/%s/seed_%d/case_%d", kinds[0].name, seed, index)
	return kinds[0].generate(g), g.events
}

func (g *generator) newCase(input vectors.Input) vectors.Case { return vectors.NewCase(g.name, input) }

// countIf counts an event if it happened.
func (g *generator) countIf(hasHappened bool, event string) {
	if hasHappened {
		g.events[event]++
	}
}

// chooseIndex returns an index below count, and now and then one at or past it.
func (g *generator) chooseIndex(count int) uint64 {
	if count == 0 || g.OneIn(25) {
		return sample.Choose(g.Random, uint64(count), uint64(count), 1<<32+g.Uint64N(2), g.NewEdgeUint())
	}
	return uint64(g.IntN(count))
}

// encodeNearly returns the encoding of *pointer: unchanged, after one or two changes of a field, or corrupted.
func (g *generator) encodeNearly(pointer any, oneValidIn int) vectors.Bytes {
	switch {
	case g.OneIn(oneValidIn):
	case g.OneIn(12):
		return g.CorruptEncoding(pointer)
	default:
		for range sample.Choose(g.Random, 1, 1, 1, 2) {
			g.MutateValue(pointer)
		}
	}
	return vectors.Encode(pointer)
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
