package types

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
)

func readConstants(t *testing.T) map[string]uint64 {
	constants, err := readPresetFile("constants")
	if err != nil {
		t.Fatal(err)
	}
	return constants
}

func TestConstantsMatchThePreset(t *testing.T) {
	actual := map[string]uint64{
		"MAX_SLOT": MaxSlot, "MAX_MEMBERS": MaxMembers, "MAX_GROUPS": MaxGroups, "MAX_VALIDATORS": MaxValidators,
		"MAX_VALIDATOR_STAKE": MaxValidatorStake, "MAX_ACCOUNTS": MaxAccounts, "MAX_TRANSFERS": MaxTransfers,
		"MAX_REVOCATIONS": MaxRevocations, "MAX_REVOCATIONS_PER_MEMBER": MaxRevocationsPerMember, "MAX_OPERATIONS": MaxOperations,
		"MAX_OPERATION_BYTES": MaxOperationBytes, "MAX_EVIDENCE": MaxEvidence, "MAX_NEW_VALIDATORS": MaxNewValidators,
		"MAX_NEW_ACCOUNTS": MaxNewAccounts, "RECENT_ROOTS": RecentRootCount, "MAX_CERTIFICATE_AGE": MaxCertificateAge,
		"CHUNK_ELEMENTS": ChunkElements, "CLOCK_TOLERANCE_MS": ClockToleranceMs,
		"MAX_MISSED": MaxMissed, "MAX_PROPOSER_DRAWS": MaxProposerDraws, "DEFAULT_ACCOUNT_ALLOWANCE": DefaultAccountAllowance,
		"SEGMENT_BASE": SegmentBase, "MAX_SEGMENTS": MaxSegments, "MAX_REFERENCES": MaxReferences, "MAX_BLOCKED_ACCOUNTS": MaxBlockedAccounts,
	}
	if expected := readConstants(t); !maps.Equal(actual, expected) {
		t.Errorf("constants=%v, expected %v", actual, expected)
	}
}

// formatType writes t in the notation of the specification, without spaces and aliases.
func formatType(t *ssz.Type) string {
	switch {
	case t.Kind == ssz.KindBoolean:
		return "bool"
	case t.Kind == ssz.KindUint:
		return fmt.Sprintf("uint%d", 8*t.Size)
	case t.Kind == ssz.KindBitlist:
		return fmt.Sprintf("Bitlist[%d]", t.Capacity)
	case t.Kind == ssz.KindVector && t.IsBytes():
		return fmt.Sprintf("Bytes%d", t.Capacity)
	case t.Kind == ssz.KindVector:
		return fmt.Sprintf("Vector[%s,%d]", formatType(t.Element), t.Capacity)
	case t.Kind == ssz.KindList:
		return fmt.Sprintf("List[%s,%d]", formatType(t.Element), t.Capacity)
	}
	var fields []string
	for _, field := range t.Fields {
		fields = append(fields, field.Name+":"+formatType(field.Type))
	}
	return "{" + strings.Join(fields, ",") + "}"
}

func TestContainersMatchTheSpecification(t *testing.T) {
	definitions := map[string]string{"Root": "Bytes32", "BLSKey": "Bytes48", "BLSSignature": "Bytes96",
		"BLSPoint": "Bytes192", "EdKey": "Bytes32", "EdSignature": "Bytes64", "Address": "ByteList[128]"}
	for name, value := range readConstants(t) {
		definitions[name] = fmt.Sprint(value)
	}
	var names []string
	containerPattern := regexp.MustCompile("(?m)(?:^|`)([A-Z]\\w+) +\\{([^}]*)\\}")
	fieldPattern := regexp.MustCompile(`(\w+)(?:: (\w+(?:\[.*?\](?:, \d+\])?)?))?`)
	chapters, _ := filepath.Glob("../../spec/*.md")
	for _, path := range chapters {
		if filepath.Base(path) == "archive.md" {
			continue // No node or signer reads an archive, so its containers are not in this package.
		}
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, container := range containerPattern.FindAllStringSubmatch(regexp.MustCompile(`//.*|(?m)^(extended|ledger):`).ReplaceAllString(string(text), ""), -1) {
			if container[1] != "Backing" && strings.HasSuffix(path, "readiness.md") {
				continue // The arguments of the readiness function are never encoded.
			}
			var fields []string
			for _, field := range fieldPattern.FindAllStringSubmatch(container[2], -1) {
				fields = append(fields, field[1]+":"+strings.ReplaceAll(cmp.Or(field[2], "uint64"), " ", ""))
			}
			names, definitions[container[1]] = append(names, container[1]), "{"+strings.Join(fields, ",")+"}"
		}
	}
	if actual, expected := slices.Sorted(slices.Values(GetContainerNames())), slices.Sorted(slices.Values(names)); !slices.Equal(actual, expected) {
		t.Fatalf("containers=%v, expected %v", actual, expected)
	}

	var expand func(text string) string
	expand = func(text string) string {
		return regexp.MustCompile(`\b[A-Z]\w+`).ReplaceAllStringFunc(text, func(word string) string {
			if definition, ok := definitions[word]; ok {
				return expand(definition)
			}
			return word
		})
	}
	for _, name := range names {
		containerType, _ := ssz.Inspect(NewContainer(name))
		if actual, expected := formatType(containerType), strings.ReplaceAll(expand(name), "ByteList[", "List[uint8,"); actual != expected {
			t.Errorf("%s=%s, expected %s", name, actual, expected)
		}
	}
}

func TestSlotAtRoundsDownBeforeGenesis(t *testing.T) {
	config := Config{GenesisTime: 100, SlotDurationMs: 6000}
	for unixMs, expected := range map[int64]int64{106_000: 1, 105_999: 0, 100_000: 0, 99_999: -1, 94_000: -1, 93_999: -2} {
		if actual := config.SlotAt(unixMs); actual != expected {
			t.Errorf("SlotAt(%d)=%d, expected %d", unixMs, actual, expected)
		}
	}
}

func TestTransferID(t *testing.T) {
	transfer := Transfer{Sender: 0x0102, Nonce: 3}
	expected := "0x00000000000001020000000000000003" + transfer.Hash().String()[2:]
	var id TransferID
	if err := id.UnmarshalText([]byte(expected)); err != nil || id != transfer.ID() || id.Sender() != 0x0102 || id.Nonce() != 3 {
		t.Errorf("id=%s (error=%v), expected %s", transfer.ID(), err, expected)
	}
}

func FuzzContainers(f *testing.F) {
	names := GetContainerNames()
	for index, name := range names {
		f.Add(uint8(index), ssz.MarshalUnchecked(NewContainer(name)))
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		name := names[int(index)%len(names)]
		value, fromJSON := NewContainer(name), NewContainer(name)
		if ssz.UnmarshalAny(data, value) != nil {
			return
		}
		if err := ssz.UnmarshalJSONAny(ssz.MarshalJSON(value), fromJSON); err != nil || !bytes.Equal(ssz.MarshalUnchecked(fromJSON), data) {
			t.Fatalf("%s from %x does not survive SSZ and JSON round trips: error=%v", name, data, err)
		}
	})
}
