package conformance

import (
	"io/fs"
	"path"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/reference/vectors"
	"puddlewick.example/puddlewick/spec"
)

// getVectorCases returns one case for each vector file that is for nodes.
func getVectorCases() (cases []testCase) {
	paths, _ := fs.Glob(spec.Vectors, "vectors/*") // The pattern is valid.
	for _, filePath := range paths {
		if name := strings.TrimSuffix(filePath, ".jsonl.gz"); path.Base(name) != "receipt" {
			cases = append(cases, testCase{name: name, run: func(h *harness) { runVectorFile(h, filePath) }})
		}
	}
	return cases
}

func runVectorFile(h *harness, filePath string) {
	file := requireValue(spec.Vectors.Open(filePath))(h)
	defer file.Close()
	cases := requireValue(vectors.DecodeFile(file))(h)
	h.requireTrue(len(cases) > 0, "%s has no case", filePath)
	runner := vectors.NewRunner(h.options.Program, h.options.Timeout)
	defer runner.Close()
	for index, answer := range requireValue(runner.Run(h.ctx, cases))(h) {
		vector := cases[index]
		rules := slices.Compact(slices.Sorted(slices.Values(slices.Concat(vector.Passes, vector.Fails))))
		mismatch := vector.FindMismatch(answer)
		h.expectTrue(mismatch == nil, "%s %v: %v", vector.Name, rules, mismatch)
		h.result.countRules(rules, mismatch == nil)
	}
}
