package merkle

import "testing"

func TestShareWithReusesOnlyEqualPages(t *testing.T) {
	const length, changedIndex = 101, 37
	schema := NewSchema[uint64](8)
	hash := func(elements, _ []uint64, scratch []Chunk) {
		for index, element := range elements {
			scratch[index] = EncodeUint64(element)
		}
	}
	buildList := func(changedValue uint64) List[uint64] {
		empty := schema.NewList()
		editor := empty.Edit()
		for index := range uint64(length) {
			editor.Append(index)
		}
		*editor.EditElement(changedIndex) = changedValue
		return editor.Commit(hash)
	}
	base, original := buildList(1000), buildList(2000)
	shared := original.ShareWith(&base)
	if shared.ComputeRoot() != original.ComputeRoot() {
		t.Fatalf("root=%x, expected %x", shared.ComputeRoot(), original.ComputeRoot())
	}
	for index := range uint64(length) {
		isShared, expected := shared.Get(index) == base.Get(index), index/fanout != changedIndex/fanout
		if isShared != expected || *shared.Get(index) != *original.Get(index) {
			t.Fatalf("index=%d value=%d is_shared=%t, expected %d and %t", index, *shared.Get(index), isShared, *original.Get(index), expected)
		}
	}
}
