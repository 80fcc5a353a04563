package generate

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

const (
	// A list is filled to its limit up to this encoded size, and past its limit up to the larger one, since nothing is hashed then.
	maxAtLimitSize   = 5 << 20
	maxPastLimitSize = 80 << 20
	// maxDistinctOffsets excludes lists whose offsets would make a large file.
	maxDistinctOffsets = 1024
	// maxCorruptionDepth leaves deeper fields to the cases of their own container.
	maxCorruptionDepth = 2
)

func addEncodingCases(s *suite) {
	for index, name := range vectors.GetNodeContainerNames() {
		random := sample.NewRandom(1, uint64(index))
		addValid := func(label string, value any) {
			s.addPassing(name+"/"+label, vectors.SSZ{Type: name, Bytes: vectors.Encode(value)}, "SSZ-1 SSZ-2 SSZ-3")
		}
		// An edit may give another valid encoding, so the executable spec decides these cases.
		addEdited := func(label string, data []byte) {
			s.appendCase(vectors.NewCase(s.name+"/"+name+"/"+label, vectors.SSZ{Type: name, Bytes: data}), "")
		}

		value := types.NewContainer(name)
		addValid("zero", value)
		addEdited("zero_truncated", encodeTruncated(value, 1))
		addEdited("zero_extended", append(vectors.Encode(value), 0))
		addEdited("no_bytes", nil)
		addListLimitCases(s, name)
		sample.NewMaximumFiller().Fill(value)
		addValid("maximum", value)
		for length := range 3 {
			random.NewFiller(length, 2*length+1).Fill(value)
			addValid(fmt.Sprintf("random_%d", length), value)
		}

		sample.NewMaximumFiller().Fill(value)
		data := vectors.Encode(value)
		addEdited("truncated", encodeTruncated(value, 1))
		addEdited("extended", append(slices.Clone(data), 0))
		for _, corruption := range sample.ListCorruptions(value) {
			if strings.Count(corruption.Name, ".") <= maxCorruptionDepth || strings.HasPrefix(corruption.Name, "boolean_2.") {
				addEdited(corruption.Name, corruption.Apply(data))
			}
		}
	}

	addShapeCases(s)
	for _, bitCount := range []int{0, 1, 7, 8, 9, 255, 256, 257, 600} {
		aggregate := types.Aggregate{Bits: make([]ssz.Bit, bitCount)}
		s.addPassing(fmt.Sprintf("Aggregate/%d_clear_bits", bitCount), vectors.SSZ{Type: "Aggregate", Bytes: vectors.Encode(aggregate)}, "SSZ-2")
	}
	s.addFailing("Handoffs/empty_list_with_zero_offset", vectors.SSZ{Type: "Handoffs", Bytes: vectors.Bytes{4, 0, 0, 0, 0, 0, 0, 0}}, "SSZ-2")
	s.addFailing("Handoffs/gap_before_first_field", vectors.SSZ{Type: "Handoffs", Bytes: vectors.Bytes{5, 0, 0, 0, 0}}, "SSZ-2")
	for label, size := range []int{294912, 294913} {
		input := vectors.SSZ{Type: "CheckpointBundle", Bytes: vectors.Encode(types.CheckpointBundle{Chunks: [][]byte{make([]byte, size)}})}
		s.addCase(fmt.Sprintf("CheckpointBundle/chunk_of_%d_bytes", size), input, []string{"", "SSZ-2"}[label], "")
	}
}

// addListLimitCases adds, for each list field of a container, a value at its limit and one past it.
func addListLimitCases(s *suite, name string) {
	for _, node := range sample.ListNodes(newInLastShape(name)) {
		if node.Value.Kind() != reflect.Slice || strings.Count(node.Path, ".") > 1 {
			continue
		}
		addResized := func(label string, length int, failingRules, passingRules string) {
			value := newInLastShape(name)
			nodes := sample.ListNodes(value)
			nodes[slices.IndexFunc(nodes, func(other sample.Node) bool { return other.Path == node.Path })].Resize(length)
			s.addCase(name+"/"+label+node.Path, vectors.SSZ{Type: name, Bytes: vectors.Encode(value)}, failingRules, passingRules)
		}
		limit, elementSize := int(node.Type.Capacity), 1
		if element := node.Type.Element; element != nil {
			if element.Kind == ssz.KindContainer && element.Size == 0 && limit > maxDistinctOffsets {
				continue
			}
			elementSize = max(element.Size, 4)
		}
		if limit*elementSize <= maxAtLimitSize {
			addResized("at_limit", limit, "", "SSZ-2")
		}
		if limit*elementSize <= maxPastLimitSize {
			addResized("past_limit", limit+1, "SSZ-2", "")
		}
	}
}

// newInLastShape returns a zero container, in its last shape if it has several.
func newInLastShape(name string) any {
	container := types.NewContainer(name)
	if t, value := ssz.Inspect(container); t.HasShapes() {
		t.ResetToShape(value, t.GetLastShape())
	}
	return container
}

func newInShape(name string, shape ssz.Shape) any {
	container := types.NewContainer(name)
	t, value := ssz.Inspect(container)
	t.ResetToShape(value, shape)
	return container
}

func addShapeCases(s *suite) {
	shapeNames := []string{"base", "extended", "ledger"}
	for _, c := range []struct {
		name             string
		firstOffsetIndex int
	}{{"Genesis", 53}, {"StateCore", 2136}, {"State", 0}, {"StateManifest", 0}} {
		for shape, shapeName := range shapeNames {
			data := vectors.Encode(newInShape(c.name, ssz.Shape(shape)))
			s.addPassing(c.name+"/"+shapeName+"_zero", vectors.SSZ{Type: c.name, Bytes: data}, "SSZ-4")
			for otherShape, otherName := range shapeNames {
				offset := vectors.Encode(newInShape(c.name, ssz.Shape(otherShape)))[c.firstOffsetIndex:][:4]
				if edited := (sample.Corruption{Position: c.firstOffsetIndex, Replacement: offset}).Apply(data); !slices.Equal(edited, data) {
					s.addFailing(fmt.Sprintf("%s/%s_with_the_%s_offset", c.name, shapeName, otherName), vectors.SSZ{Type: c.name, Bytes: edited}, "SSZ-2")
				}
			}
		}
	}

	// Each of these is a well-formed container, whose core has a shape that does not go with it.
	type shortState struct {
		Core                 types.StateCore
		Validators, Accounts []byte `limit:"1"`
	}
	type longState struct {
		Core                             types.StateCore
		Validators, Accounts, References []byte `limit:"1"`
	}
	type shortManifest struct {
		Core                         types.StateCore
		ValidatorCount, AccountCount uint64
		Validators, Accounts         []byte `limit:"1"`
	}
	type longManifest struct {
		Core                             types.StateCore
		ValidatorCount, AccountCount     uint64
		Validators, Accounts, References []byte `limit:"1"`
	}
	extended, ledger := types.StateCore{Shape: types.ExtendedShape}, types.StateCore{Shape: types.LedgerShape}
	s.addFailing("State/ledger_core_only", vectors.SSZ{Type: "State", Bytes: vectors.Encode(shortState{Core: ledger})}, "SSZ-2")
	s.addFailing("State/ledger_container_only", vectors.SSZ{Type: "State", Bytes: vectors.Encode(longState{Core: extended})}, "SSZ-2")
	s.addFailing("StateManifest/ledger_core_only", vectors.SSZ{Type: "StateManifest", Bytes: vectors.Encode(shortManifest{Core: ledger})}, "SSZ-2")
	s.addFailing("StateManifest/ledger_container_only", vectors.SSZ{Type: "StateManifest", Bytes: vectors.Encode(longManifest{Core: extended})}, "SSZ-2")

	for count := range 3 {
		content := body{Certificates: make([]types.Certificate, count)}
		s.addPassing(fmt.Sprintf("BlockBody/%d_certificates", count), vectors.SSZ{Type: "BlockBody", Bytes: vectors.Encode(content)}, "SSZ-5")
	}
}
