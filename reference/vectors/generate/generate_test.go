package generate

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/reference/vectors"
)

const specDirectory = "../../../spec"

var (
	generateOnce = sync.OnceValues(GenerateFiles)
	// A rule is defined in bold. One at the start of a table row is a check, which can fail.
	definitionPattern = regexp.MustCompile(`(?m)(^\| )?\*\*([A-Z]+(?:-[A-Z]+)*-\d+)\*\*`)
	citationPattern   = regexp.MustCompile(`\b(?:SSZ|POSITION|CRYPTO|SIGN|CLOCK|SET|GEN|STF|GOV|FC|PROOF|CHECKPOINT|RECEIPT|CRED|GOSSIP|GRID)(?:-[A-Z]+)*-\d+\b`)
)

// rulesWithoutVectors gives the reason for each rule of the covered chapters that no vector can express.
var rulesWithoutVectors = map[string]string{
	"GEN-KEYS-1":   "nodes do not apply it",
	"FC-FINAL-3":   "it is about stable storage",
	"FC-BUILD-3":   "a proposal step reports only the parent and the certificate",
	"FC-DIVERGE-3": "the runner neither retries nor returns to syncing",
	"GOSSIP-1":     "it is about the transport", "GOSSIP-2": "it is about the transport", "GOSSIP-3": "it is about subscriptions",
	"GOSSIP-5": "it is about the transport", "GOSSIP-6": "it is about the transport", "FC-BUILD-4": "the runner never waits",
	"GRID-LINK-1": "the runner has no connections", "GRID-LINK-2": "the runner has no connections", "GRID-LINK-4": "the runner has no connections",
	"GRID-VOTE-1": "the runner has no signer", "GRID-PROPOSER-1": "the runner has no signer",
	"GRID-CERT-2": "it only sends", "GRID-REPAIR-1": "it only sends", "GRID-ABSENT-1": "it serves only the log, the API and the metrics",
	"GRID-ABSENT-2":   "it serves only the log, the API and the metrics",
	"GRID-PROPOSER-2": "the runner has no signer", "PROOF-CLOSED-1": "it serves only readers of the API",
	"GRID-CLOCK-1": "the runner has no signer",
	"CRED-6":       "the runner has no connections", "GOSSIP-OPERATION-6": "it is optional, and about CPU time",
}

// checksWithoutFailingVectors gives the reason for each check that a vector can show only passing.
var checksWithoutFailingVectors = map[string]string{"GOV-OPEN-2": "a state with 2^28 accounts takes 16 GiB"}

func getFiles(t *testing.T) []File {
	t.Helper()
	files, err := generateOnce()
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// readRules maps each rule id of the specification to whether it is a check.
func readRules(t *testing.T) map[string]bool {
	isCheck := map[string]bool{}
	paths, _ := filepath.Glob(filepath.Join(specDirectory, "*.md"))
	for _, path := range paths {
		for _, match := range definitionPattern.FindAllSubmatch(readFile(t, path), -1) {
			isCheck[string(match[2])] = len(match[1]) > 0
		}
	}
	if len(isCheck) == 0 {
		t.Fatalf("%s defines no rule", specDirectory)
	}
	return isCheck
}

func TestCommittedVectorsAreCurrent(t *testing.T) {
	const advice = "run: go run ./reference/cmd/generate-vectors spec/vectors"
	files := getFiles(t)
	if paths, _ := filepath.Glob(filepath.Join(specDirectory, "vectors", "*.jsonl.gz")); len(paths) != len(files) {
		t.Errorf("file count=%d, expected %d; %s", len(paths), len(files), advice)
	}
	for _, file := range files {
		committed, err := vectors.DecodeFile(bytes.NewReader(readFile(t, filepath.Join(specDirectory, "vectors", file.Name))))
		if err != nil || !reflect.DeepEqual(committed, file.Cases) {
			t.Errorf("%s is not what the generator produces (error=%v); %s", file.Name, err, advice)
		}
	}
}

func TestEncodedInputsGiveTheExpectedOutputs(t *testing.T) {
	for _, file := range getFiles(t) {
		t.Run(file.Name, func(t *testing.T) {
			t.Parallel()
			var input, output bytes.Buffer
			for _, c := range file.Cases {
				input.WriteString(`{"kind":"` + c.Kind + `","input":` + string(c.Input) + "}\n")
			}
			if err := vectors.Serve(&input, &output); err != nil {
				t.Fatal(err)
			}
			for _, c := range file.Cases {
				if line, _ := output.ReadBytes('\n'); !c.IsExpected(line) {
					t.Errorf("%s: output=%.200s, expected %.200s", c.Name, line, c.Expected)
				}
			}
		})
	}
}

// TestReplayAgreesWithTheTransition gives the audit's faster path every block of the transition vectors.
func TestReplayAgreesWithTheTransition(t *testing.T) {
	rejectionCount := 0
	for _, file := range getFiles(t) {
		for _, c := range file.Cases {
			if c.Kind == (vectors.Transition{}).Kind() {
				rejectionCount += compareReplay(t, c)
			}
		}
	}
	if rejectionCount == 0 {
		t.Error("rejection count=0, expected invalid blocks among the vectors")
	}
}

func compareReplay(t *testing.T, c vectors.Case) (rejectionCount int) {
	input := must(c.DecodeInput()).(*vectors.Transition)
	var genesis types.Genesis
	var expected struct{ Results []struct{ Error string } }
	if err := errors.Join(ssz.Unmarshal(input.Genesis, &genesis), json.Unmarshal(c.Expected, &expected)); err != nil {
		t.Fatal(err)
	}
	check := func(blocks []*signedBlock, expectedCode string) {
		_, err := transition.Replay(&genesis, func(yield func(*signedBlock, error) bool) {
			for _, block := range blocks {
				if !yield(block, nil) {
					return
				}
			}
		}, nil)
		if _, code := rule.Identify(err); string(code) != expectedCode {
			t.Errorf("%s: replay of %d blocks: error=%v, expected code=%q", c.Name, len(blocks), err, expectedCode)
		}
	}
	var accepted []*signedBlock
	for index, data := range input.Blocks {
		block, code := new(signedBlock), expected.Results[index].Error
		switch {
		case ssz.Unmarshal(data, block) != nil:
		case code == "":
			accepted = append(accepted, block)
		default:
			rejectionCount++
			check(append(accepted, block), code)
		}
	}
	check(accepted, "")
	return rejectionCount
}

func TestBatchVerifierAgreesWithVerify(t *testing.T) {
	var verifier ed25519.BatchVerifier
	invalidCount := 0
	for _, file := range getFiles(t) {
		for _, c := range file.Cases {
			if c.Kind == (vectors.Ed25519{}).Kind() {
				invalidCount += compareBatches(t, &verifier, c)
			}
		}
	}
	if invalidCount == 0 {
		t.Error("invalid count=0, expected invalid signatures among the vectors")
	}
}

func compareBatches(t *testing.T, verifier *ed25519.BatchVerifier, c vectors.Case) (invalidCount int) {
	var valid, invalid []ed25519.SignedDigest
	for _, item := range must(c.DecodeInput()).(*vectors.Ed25519).Items {
		digest := ed25519.SignedDigest{Key: item.PublicKey, Digest: item.Message, Signature: item.Signature}
		if ed25519.Verify(item.PublicKey, item.Message[:], item.Signature) {
			valid = append(valid, digest)
		} else {
			invalid = append(invalid, digest)
		}
	}
	if actual := verifier.FindInvalid(valid); actual != -1 {
		t.Errorf("%s: index=%d among valid items, expected -1", c.Name, actual)
	}
	// Errors may cancel together, and one may hide another.
	for index := range invalid {
		for _, items := range [][]ed25519.SignedDigest{invalid[index : index+1], invalid[index:]} {
			if actual := verifier.FindInvalid(slices.Concat(items, valid)); actual != 0 {
				t.Errorf("%s: index=%d with %d invalid items from number %d, expected 0", c.Name, actual, len(items), index)
			}
		}
	}
	return len(invalid)
}

func TestEveryRuleHasVectors(t *testing.T) {
	rules, names := readRules(t), map[string]bool{}
	var passing, failing []string
	for _, file := range getFiles(t) {
		for _, c := range file.Cases {
			if names[c.Name] {
				t.Errorf("case name=%s is used twice", c.Name)
			}
			names[c.Name] = true
			passing, failing = append(passing, c.Passes...), append(failing, c.Fails...)
			for _, id := range slices.Concat(c.Passes, c.Fails) {
				if _, exists := rules[id]; !exists {
					t.Errorf("%s cites rule=%s, which the specification does not define", c.Name, id)
				}
			}
		}
	}
	for id, isCheck := range rules {
		if citationPattern.FindString(id) != id {
			continue
		}
		if actual, expected := slices.Contains(passing, id), rulesWithoutVectors[id] == ""; actual != expected {
			t.Errorf("rule=%s has a passing case=%t, expected %t", id, actual, expected)
		}
		if actual, expected := slices.Contains(failing, id), checksWithoutFailingVectors[id] == ""; isCheck && actual != expected {
			t.Errorf("rule=%s has a failing case=%t, expected %t", id, actual, expected)
		}
	}
}

// TestCodeAgreesWithRuleTables checks the rule ids that protocol/ and reference/ cite, and the codes that they give them.
func TestCodeAgreesWithRuleTables(t *testing.T) {
	rules, codes := readRules(t), map[string]string{}
	chapters, _ := filepath.Glob(filepath.Join(specDirectory, "*.md"))
	rowPattern := regexp.MustCompile("(?m)^\\| \\*\\*([A-Z0-9-]+)\\*\\*.*\\| `(\\w+)` \\|$")
	for _, path := range chapters {
		for _, match := range rowPattern.FindAllStringSubmatch(string(readFile(t, path)), -1) {
			codes[match[1]] = match[2]
		}
	}
	errorPattern := regexp.MustCompile(`(?:Errorf|ignore|reject)\("([A-Z][A-Z0-9-]+)", rule\.(\w+)`)
	paths := slices.Concat(must(filepath.Glob("../../*/*.go")), must(filepath.Glob("../../../protocol/*/*.go")))
	checkedCount := 0
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		source := string(readFile(t, path))
		for _, id := range citationPattern.FindAllString(source, -1) {
			if _, exists := rules[id]; !exists {
				t.Errorf("%s cites rule=%s, which the specification does not define", path, id)
			}
		}
		for _, match := range errorPattern.FindAllStringSubmatch(source, -1) {
			if expected, ok := codes[match[1]]; ok {
				checkedCount++
				if !strings.EqualFold(match[2], strings.ReplaceAll(expected, "_", "")) {
					t.Errorf("%s: rule=%s has code=%s, expected %s", path, match[1], match[2], expected)
				}
			}
		}
	}
	if checkedCount == 0 {
		t.Error("found no rejection code to check")
	}
}
