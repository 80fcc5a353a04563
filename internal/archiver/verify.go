package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

// blockChecker verifies what a block's root does not cover.
type blockChecker struct {
	genesisRoot  types.Root
	proposerKeys map[uint64]types.BLSKey // By group.
}

// checkBlock applies ARCHIVE-VERIFY-1 to the result of reading a block.
func (c blockChecker) checkBlock(block *types.SignedBlock, readError error) (*types.SignedBlock, error) {
	if readError != nil {
		return nil, readError
	}
	header := block.Header
	if bodyRoot := ssz.HashTreeRoot(&block.Body); bodyRoot != header.BodyRoot {
		return nil, fmt.Errorf("ARCHIVE-VERIFY-1: the block at position=%d has root(body)=%s, expected %s", header.Position, bodyRoot, header.BodyRoot)
	}
	if key, exists := c.proposerKeys[header.Proposer]; !exists || !types.VerifyBLS(key, header, c.genesisRoot, block.Signature) {
		return nil, fmt.Errorf("ARCHIVE-VERIFY-1: the block at position=%d is not signed by its proposer=%d", header.Position, header.Proposer)
	}
	return block, nil
}

// Verification is the result of VerifyFiles. Failures has the cause for each of DamagedFiles and UnverifiedFiles.
type Verification struct {
	Status
	BlockCount    uint64   `json:"block_count"`
	TransferCount uint64   `json:"transfer_count"`
	Failures      []string `json:"failures"`
	// UnverifiedFiles may be intact. The server has not delivered them or the file that proves them, or the manifest lacks their handoff.
	UnverifiedFiles []string `json:"unverified_files"`
}

// CheckComplete also returns an error for unverified files.
func (v Verification) CheckComplete() error {
	if len(v.UnverifiedFiles) == 0 {
		return v.Status.CheckComplete()
	}
	return errors.Join(v.Status.CheckComplete(), fmt.Errorf("%d files are unverified, the first of them %s", len(v.UnverifiedFiles), v.UnverifiedFiles[0]))
}

// errMissingHandoff leaves a file unverified. A manifest that was rebuilt while no node answered has no handoff.
var errMissingHandoff = errors.New("the manifest has no handoff to the set of its record")

// chainChecker verifies the files of one archive in order.
type chainChecker struct {
	blockChecker
	proofs *proofs.Verifier
	result Verification
	// parentRoot is that of the last block before end, or zero after a gap or a failure.
	parentRoot types.Root
	end        types.Position
	// unproved are the files since the last record.
	unproved []string
	// laterSetFiles have given errMissingHandoff since the last verified record.
	laterSetFiles []fileFailure
}

type fileFailure struct {
	name  string
	cause error
}

// VerifyFiles applies ARCHIVE-VERIFY-1 to ARCHIVE-VERIFY-3 to every file of source, which has one location. It continues after a
// damaged file, and reports no gap before fromSlot. onFile gets the number of verified files and their total.
func VerifyFiles(
	ctx context.Context, source *archive.Archive, chain consensus.Chain, genesisSet []types.SetEntry, fromSlot uint64, onFile func(count, total int),
) (Verification, error) {
	manifests, err := source.GetManifests(ctx)
	if err != nil {
		return Verification{}, err
	}
	manifest := manifests[0]
	c := chainChecker{
		blockChecker: blockChecker{chain.GenesisRoot, map[uint64]types.BLSKey{}}, proofs: proofs.NewVerifier(chain, genesisSet),
		result:     Verification{Status: newStatus(manifest, types.NewPlainPosition(fromSlot), types.Position{}), Failures: []string{}, UnverifiedFiles: []string{}},
		parentRoot: chain.GenesisRoot, end: archive.FirstPosition,
	}
	c.result.DamagedFiles = []string{} // The manifest's marks may be outdated.
	if err := c.proofs.AddHandoffs(manifest.Handoffs.Records...); err != nil {
		return c.result, fmt.Errorf("archive %s, file %s: %w", source, archive.ManifestName, err)
	}
	c.addProposers(genesisSet)
	for _, handoff := range manifest.Handoffs.Records {
		c.addProposers(handoff.Delta.Added)
	}
	for index, entry := range manifest.Files {
		if entry.Range.From.Compare(c.end) != 0 {
			c.endSequence()
		}
		err := source.VisitFile(ctx, entry, func(file *archive.File, content io.ReaderAt) error { return c.checkFile(file, content) })
		if ctx.Err() != nil {
			return c.result, context.Cause(ctx)
		}
		switch {
		case errors.Is(err, errMissingHandoff):
			c.skipSequence()
			c.laterSetFiles = append(c.laterSetFiles, fileFailure{entry.Range.GetFileName(), err})
		case errors.Is(err, archive.ErrUnavailable):
			c.skipSequence()
			c.addUnverified(entry.Range.GetFileName(), err)
		case err != nil:
			c.endSequence()
			c.addFailure(entry.Range.GetFileName(), err)
		}
		c.end = entry.Range.End
		onFile(index+1, len(manifest.Files))
	}
	c.endSequence()
	if len(c.laterSetFiles) > 0 {
		c.addFailure(archive.ManifestName, errors.New("ARCHIVE-MANIFEST-1: the manifest lacks a handoff, which the next export adds from a node; "+
			"a file that is unverified after that is forged"))
	}
	for _, file := range c.laterSetFiles {
		c.addUnverified(file.name, file.cause)
	}
	return c.result, nil
}

func (c *chainChecker) addProposers(entries []types.SetEntry) {
	for _, entry := range entries {
		c.proposerKeys[entry.GroupID] = entry.PublicKey
	}
}

func (c *chainChecker) addFailure(name string, cause error) {
	c.result.DamagedFiles, c.result.Failures = append(c.result.DamagedFiles, name), append(c.result.Failures, cause.Error())
}

func (c *chainChecker) addUnverified(name string, cause error) {
	c.result.UnverifiedFiles, c.result.Failures = append(c.result.UnverifiedFiles, name), append(c.result.Failures, cause.Error())
}

// skipSequence is endSequence before a file that is unverified.
func (c *chainChecker) skipSequence() {
	for _, name := range c.unproved {
		c.addUnverified(name, fmt.Errorf("file %s: the later file that would prove it is unverified", name))
	}
	c.unproved, c.parentRoot = nil, types.Root{}
}

// checkSetNumber returns errMissingHandoff only for a record that is not one of a known set. Its signed sets_root covers the number.
func (c *chainChecker) checkSetNumber(record types.FinalizedRecord) error {
	setNumber, handoffCount := record.SetNumber, c.proofs.GetHandoffCount()
	if setNumber <= handoffCount {
		return nil
	}
	for record.SetNumber = range handoffCount + 1 {
		if _, err := c.proofs.VerifyRecord(&record); err == nil {
			return fmt.Errorf("ARCHIVE-VERIFY-3: its record has set_number=%d, expected the %d that has signed it", setNumber, record.SetNumber)
		}
	}
	return fmt.Errorf("%w: set_number=%d, expected at most %d", errMissingHandoff, setNumber, handoffCount)
}

// endSequence follows the last of several files that are linked by their roots.
func (c *chainChecker) endSequence() {
	for _, name := range c.unproved {
		c.addFailure(name, fmt.Errorf("file %s: ARCHIVE-VERIFY-3: no record proves the end of its range, and no later file does", name))
	}
	c.unproved, c.parentRoot = nil, types.Root{}
}

func (c *chainChecker) checkFile(file *archive.File, content io.ReaderAt) error {
	for _, record := range file.Records {
		if err := c.checkSetNumber(record); err != nil {
			return err
		}
	}
	if len(file.Blocks) > 0 && !file.Blocks[0].Signed.Header.JustifiedPosition.IsBefore(file.Range.From) {
		return fmt.Errorf("ARCHIVE-VERIFY-2: it lacks the block at position=%d, which its first block names as justified",
			file.Blocks[0].Signed.Header.JustifiedPosition)
	}
	senders := archive.SenderTable{}
	for block, err := range readBlocks(len(file.Blocks), func(index int) (*types.SignedBlock, error) { return c.checkBlock(file.ReadBlock(content, index)) }) {
		if err != nil {
			return err
		}
		if c.parentRoot != (types.Root{}) && block.Header.ParentRoot != c.parentRoot {
			return fmt.Errorf("ARCHIVE-VERIFY-2: the block at position=%d has parent_root=%s, expected %s", block.Header.Position, block.Header.ParentRoot, c.parentRoot)
		}
		c.parentRoot = block.Root()
		senders.AddBlock(block)
		c.result.BlockCount++
		c.result.TransferCount += uint64(len(block.Body.Transfers))
	}
	stored, err := file.ReadSenderTable(content)
	if err != nil {
		return err
	}
	if !bytes.Equal(stored, senders.Encode()) {
		return errors.New("ARCHIVE-FILE-2: its sender table is not that of its blocks")
	}
	if len(file.Records) == 0 {
		c.unproved = append(c.unproved, file.Range.GetFileName())
		return nil
	}
	if _, err := c.proofs.VerifyRecord(&file.Records[0]); err != nil {
		return fmt.Errorf("ARCHIVE-VERIFY-3: %w", err)
	}
	for _, earlier := range c.laterSetFiles { // The sets ascend along the chain (PROOF-8).
		c.addFailure(earlier.name, fmt.Errorf("%w; ARCHIVE-VERIFY-3: a later file has a record of set_number=%d", earlier.cause, file.Records[0].SetNumber))
	}
	c.unproved, c.laterSetFiles = nil, nil
	if file.Range.End.IsAfter(file.Records[0].SourceHeader.Position.GetSuccessor()) { // Only a child shows that the rest of the range is empty.
		c.unproved = []string{file.Range.GetFileName()}
	}
	return nil
}
