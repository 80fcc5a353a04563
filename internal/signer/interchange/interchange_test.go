package interchange

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/store"
	"puddlewick.example/puddlewick/protocol/types"
)

var (
	testOwner  = store.Owner{GenesisRoot: types.Root{1}, GroupKey: types.BLSKey{2}}
	testRecord = protection.Record{LastBlockSlot: 7, LastVoteSlot: 9, LockPosition: types.NewPlainPosition(8)}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readPublicVector(t *testing.T, name string) []byte {
	directory := os.Getenv("PUDDLEWICK_PUBLIC_VECTORS")
	if directory == "" {
		t.Skip("PUDDLEWICK_PUBLIC_VECTORS is unset")
	}
	return must(os.ReadFile(filepath.Join(directory, "eip-3076", name)))
}

func TestPublicExampleGivesHighestSlots(t *testing.T) {
	var owner store.Owner
	if owner.GenesisRoot.UnmarshalText([]byte("0x04700007fabc8282644aed6d1c7c9e21d38a03a0c4ba193f3afe428824b3a673")) != nil ||
		owner.GroupKey.UnmarshalText([]byte("0xb845089a1457f811bfc000588fbb4e713669be8ce060ea6be3c6ece09afc3794106c91ca73acda5e5457122d58723bed")) != nil {
		t.Fatal("invalid hex")
	}
	expected := protection.Record{LastBlockSlot: 81952, LastVoteSlot: 3008, LockPosition: types.NewPlainPosition(2290)}
	if record, err := DecodeRecord(readPublicVector(t, "example.json"), owner); err != nil || record != expected {
		t.Fatalf("record=%+v err=%v, expected %+v", record, err, expected)
	}
}

func TestExportMatchesPublicSchema(t *testing.T) {
	compiler := jsonschema.NewCompiler()
	compiler.DefaultDraft(jsonschema.Draft7)
	if err := compiler.AddResource("urn:eip-3076", must(jsonschema.UnmarshalJSON(bytes.NewReader(readPublicVector(t, "schema.json"))))); err != nil {
		t.Fatal(err)
	}
	if err := must(compiler.Compile("urn:eip-3076")).Validate(must(jsonschema.UnmarshalJSON(bytes.NewReader(must(EncodeRecord(testOwner,
		testRecord)))))); err != nil {
		t.Fatal(err)
	}
}

func TestRoundTripAndRefusals(t *testing.T) {
	content := string(must(EncodeRecord(testOwner, testRecord)))
	if record, err := DecodeRecord([]byte(content), testOwner); err != nil || record != testRecord {
		t.Fatalf("record=%+v err=%v, expected %+v", record, err, testRecord)
	}
	for _, test := range []struct{ old, new, expectedText string }{
		{`"5"`, `"4"`, "interchange_format_version"},
		{`"0x01`, `"0x03`, "genesis_validators_root"},
		{`"0x02`, `"0x03`, "no entry"},
		{`"7"`, `"1099511627776"`, "signed_blocks[0]"},
		{`"7"`, `"-1"`, "-1"},
		{`"target_epoch"`, `"other"`, "signed_attestations[0]"},
	} {
		if _, err := DecodeRecord([]byte(strings.Replace(content, test.old, test.new, 1)), testOwner); err == nil ||
			!strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("with %s: err=%v, expected it to contain %q", test.new, err, test.expectedText)
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(must(EncodeRecord(testOwner, testRecord)))
	f.Fuzz(func(t *testing.T, content []byte) {
		if record, err := DecodeRecord(content, testOwner); err == nil && must(DecodeRecord(must(EncodeRecord(testOwner, record)), testOwner)) != record {
			t.Fatalf("record=%+v does not survive a round trip", record)
		}
	})
}
