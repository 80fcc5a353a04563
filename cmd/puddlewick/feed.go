package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const cursorFileVersion = 1

// cursorFile is the content of --cursor-file.
type cursorFile struct {
	FormatVersion int        `json:"format_version"`
	GenesisRoot   types.Root `json:"genesis_root"`
	Member        uint64     `json:"member"`
	Cursor        sdk.Cursor `json:"cursor"`
}

// loadCursor leaves the cursor unchanged if the file does not exist.
func (f *cursorFile) loadCursor(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var stored cursorFile
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if f.Cursor = stored.Cursor; err == nil && stored != *f {
		err = fmt.Errorf("format_version=%d genesis_root=%s member=%d, expected %d, %s and %d", stored.FormatVersion, stored.GenesisRoot, stored.Member, f.FormatVersion, f.GenesisRoot, f.Member)
	}
	if err != nil {
		return fmt.Errorf("--cursor-file %s: %w", path, err)
	}
	return nil
}

func (f *cursorFile) storeCursor(path string) error {
	var content bytes.Buffer
	if err := printJSON(&content, f); err != nil {
		return err
	}
	return renameio.WriteFile(path, content.Bytes(), 0o644)
}

func newFeedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed --member INDEX",
		Short: "List a member's finalized transfers, incoming and outgoing",
		Long: "List a member's finalized transfers in chain order. Each line has the cursor that resumes after it, on any node.\n" +
			"With --json, each line is one JSON object.",
		Args: cobra.NoArgs,
	}
	position := cursorFile{FormatVersion: cursorFileVersion}
	addDecimalFlag(command, &position.Member, "member", "the member's `index`")
	requireFlags(command, "member")
	command.Flags().TextVar(&position.Cursor, "cursor", sdk.Cursor{}, "start at this `SLOT-INDEX`")
	cursorPath := command.Flags().String("cursor-file", "", "start at the cursor in this `file`, and update it after each page is written")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	isFollowing := command.Flags().Bool("follow", false, "keep listing new transfers until interrupted")
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		nodes, _, err := c.openVerifyingPool(position.Member)
		if err != nil {
			return err
		}
		if position.GenesisRoot = c.network.GenesisRoot; *cursorPath != "" {
			if err := position.loadCursor(*cursorPath); err != nil {
				return err
			}
			// Fail now, not after the first page, if the file cannot be written.
			if err := position.storeCursor(*cursorPath); err != nil {
				return err
			}
		}
		handlePage := func(page sdk.FeedPage) error {
			if err := c.printFeedPage(command.OutOrStdout(), page, *isJSON); err != nil || *cursorPath == "" || page.NextCursor == position.Cursor {
				return err
			}
			position.Cursor = page.NextCursor
			return position.storeCursor(*cursorPath)
		}
		if !*isFollowing {
			_, err = nodes.ReadFeed(command.Context(), position.Member, position.Cursor, handlePage)
		} else if err = nodes.FollowFeed(command.Context(), position.Member, position.Cursor, handlePage); errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
	return command
}

func (c *connection) printFeedPage(output io.Writer, page sdk.FeedPage, isJSON bool) error {
	writer := bufio.NewWriter(output)
	encoder := json.NewEncoder(writer)
	for _, item := range page.Items {
		line := newFeedItemOutput(item)
		if line.Cursor = new(item.GetNextCursor()); !isJSON {
			fmt.Fprintf(writer, "%-12s %s\n", line.Cursor, c.describeFeedItem(item))
		} else if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return writer.Flush()
}
